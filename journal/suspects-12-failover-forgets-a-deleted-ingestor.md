# suspects-12: after a failover, windows waited for an ingestor that had been deleted

A review suspected it, and an independent test showed it: 0 of 5 passed windows had left after 40 s.

**Cause.** The task noted in memory when its slice lost an ingestor behind a keyed relay. A new primary never saw that ingestor.

**Fix.** The junction [stores the end of a source](held-4-repartition-ends-a-wait.md) at its barrier. The times from the local clock, and the slice's list of ingestors, are gone.

**Test.** `WindowSourcesTest.doesNotWaitForADeletedIngestorAfterAFailover`. The simulator's checkers accept a window that `idleTimeout` releases, so no generator noticed the delay.

**Cost.** None beyond the stored entry.
