# history-16: a log whose primary had a stalled disk stopped without an error

Found by an independent test of recorded histories.

**Symptom.** A change placed a junction's new log there, and no further record arrived. A serving log there refused records
once 64 MiB were unsynced.

**Cause.** A primary waited for its own disk without a timeout.

**Fix.** It resigns if one sync stays behind a quorum of its followers for 1 s while it seals, or for 5 s afterwards. If all
disks stall together, nothing moves.

A first version resigned in every generation, so a slow primary without a successor never served. It now resigns once.

**Cost.** One timer for each sync. A new log can still be placed on that server, and then starts about 1 s later.

**Test.** `DegradedDiskTest.movesANewLogOffAStalledDisk` and `movesAServingLogOffAStalledDisk`.
