# history-35: a leader that lost two of four data servers kept the leadership

Found by an independent test of recorded histories.

**Symptom.** Changes got 503 for 30 s, although the other control servers reached everyone.

**Cause.** The fix of history-2 transferred only if most data servers were unreachable, but two are a log's majority.

**Fix.** Two, or half of them, now suffice if the leader has lost one in its term or has led for 30 s.

**Cost.** If every control server lacks two data servers that another reaches, there is an election every 30 s.

**Test.** `FaultTest.transfersTheLeadershipFromAServerThatLosesTwoDataServers`.
