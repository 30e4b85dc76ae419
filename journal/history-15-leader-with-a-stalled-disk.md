# history-15: a control leader with a stalled disk kept the leadership

Found by an independent test of recorded histories.

**Symptom.** No change committed for 30 s, while all servers were `up`.

**Cause.** Ratis commits only what the leader has synced, and its heartbeats need no disk.

**Fix.** A leader whose proposals have not reached its disk for 2 s sends no heartbeats (`FlushMonitor`), so the others elect
a successor. Unlike a transfer, that needs nothing from the stalled server.

**Cost.** A sync of more than 2 s on the leader causes an election.

**Test.** `RatisConsensusTest.replacesALeaderWhoseDiskStalls`.
