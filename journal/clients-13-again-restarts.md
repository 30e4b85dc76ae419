# clients-13: an interrupted `send --again` started over

Found by an independent test of the clients. Following the error's advice duplicated records.

**Cause and fix.** `--again` discarded every checkpoint. The checkpoint now records that such a run is unfinished, and it is resumed.

**Test.** `SenderTest.resumesAnInterruptedResend`.

**Cost.** One more field in the checkpoint.
