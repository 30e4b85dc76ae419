# history-34: a restart copies a whole backlog past a follower's disk budget

Found by an independent test of recorded histories. It is open.

**Symptom.** A server with a budget of 300 MiB used 579 MiB, and its other pipelines got 429.

**Cause.** A follower without space is skipped until commits depend on it. It then gets everything that it lacks.

**No fix was tried.** A bound alone is not one: the log could then commit no cursor, release nothing, and not rebuild a lost
third replica.

**Test.** `DegradedDiskTest.keepsTheBudgetOfASkippedFollower` is an expected failure.
