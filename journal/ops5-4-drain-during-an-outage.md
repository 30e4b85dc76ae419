# ops5-4: a 10 s outage during a drain deleted retained records

**Found by** an independent test of the procedures. Three servers were drained while one was paused, and 30,500 of 120,000 records remained.

**Cause.** A move stopped waiting for the backfill if any peer was silent, not only the one that it replaced.

**Fix, cost and generator.** The rule of [admin-3](admin-3-up-before-the-backfill.md).

**Tests.** `RetentionSimulationTest.drainsTheLastCompleteReplicaOnlyAfterItIsCopied`.
