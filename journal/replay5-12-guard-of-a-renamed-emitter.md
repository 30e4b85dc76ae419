# replay5-12: a guard kept a change whose records were rejected

An independent test of guards renamed an emitter in a change that made its sink reject every record. The guard ended as `failed` with "0 of 0 before the change".

**Cause.** `RejectionCheck` read the baseline only from the new emitter's tasks, and a removed task's counters ended with it.

**First attempt.** It reverted without a baseline if the sink rejected every record. A sink that rejected half still kept the change.

**Fix.** The baseline is the sum over all tasks that delivered to the sink before the change. A server keeps a removed emitter task's counts for 5 minutes (`RemovedEmitters`), and the
guard asks all data servers if the emitter's own tasks have none. That also covers an emitter that the change moves to another server.

**Tests.** `GuardTest.comparesTheRejectionsOfAnEmitterWithThoseOfItsPredecessor`, and `GuardRun`.

**Cost.** One status request to each data server for such an emitter, until the baseline is stored.

**Why no generator reached it.** No random run had a guard.
