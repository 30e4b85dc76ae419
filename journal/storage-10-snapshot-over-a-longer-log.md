# storage-10: a restored control server halted at its first start

Found by an independent test of storage and membership.

**Symptom.** With a slightly old directory whose snapshot was corrupt, 7 of 8 starts ended in a failed assertion of Ratis.

**Cause.** The leader restarts its appender for a follower that has lost entries, and a new appender first sends the
snapshot. Ratis installed it, kept the longer log, and expected the next entry to follow the snapshot.

**Fix.** A follower whose log holds the snapshot's last entry answers that it is installed. Setting the directory aside was
rejected: it discards an intact log, and does not cover a follower whose snapshot is only older.

**Cost.** None.

**Test.** `RatisConsensusTest.continuesFromARestoredLogWhoseSnapshotIsCorrupt`.
