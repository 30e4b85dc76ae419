# suspects-7: a backlog older than the retention is deleted at its delivery

An independent test of suspected bugs paused an emitter behind a bad filter for longer than `retention`. Seconds after the delivery, 6,100 of 10,000
dropped records could not be replayed.

**Cause.** A file expired by the time at which it was written, which for a backlog precedes the delivery. The leader likewise counted the retention of
a parent partition from the edit of `partitions`.

**Fix.** `ReleaseTimes` stores when spilled entries were released, in at most 16 periods of the log's state, and a file expires by the later time.
`ParentReleaser` counts from when the parent is unused.

**Test.** `RetentionTest.countsTheRetentionOfABacklogFromItsReleaseAlsoAfterARestart` and
`RetentionSimulationTest.countsTheRetentionOfAParentFromTheDeliveryOfItsBacklog`.

**Cost.** A delivered backlog can stay an eighth of the retention longer. A new leader counts a parent's retention again.

**Why no generator reached it.** The random runs use a retention that is longer than the run.
