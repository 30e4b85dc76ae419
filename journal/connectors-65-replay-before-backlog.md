# connectors-65: a replay ahead of its backlog stored each PostgreSQL row twice

**Found.** An independent test of the connectors, with `UNIQUE (_id, time)` and a replay that corrected the time.

**Cause.** A correction moves the row that has its id. But the backlog came second, and its rows with the wrong time conflicted with
none.

**Fix.** With such an index, a replayed record waits until the closed segment of its revision has retired (`PendingOriginals`).
Looking up every backlog record by `_id` instead would search all partitions of the table after each change.

**Cost.** Behind a longer backlog, the replay stops after 10 s and says why.

**Test.** `PostgresSinkTest.delaysAReplayBehindItsBacklogOnlyIfAnIdCanHaveTwoRows`.
