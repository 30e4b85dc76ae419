# history-93: a sink that left a `sort` waited for another pipeline's paused emitter

**Found by** an independent test of the fix of [history-63](history-63-direct-record-overtakes-a-sorted-one.md), which caused it. The pipelines shared only the sink's URL.

**Cause.** An edit had retired the node versions upstream of the paused emitter's log. `JunctionPredecessors` took such a path to pass every junction.

**Fix.** It does so only if a retained plan lists that ingestor's windows in the junction. Every change that disconnects an ingestor from the junction lists them.

**Cost.** One scan of the history for each awaited junction while such a backlog exists. Such a backlog is not awaited once that change has left the history.

**Test.** `SortRewiringTest.awaitsNoUnrelatedBacklogWhoseUpstreamVersionsHaveRetired`.
