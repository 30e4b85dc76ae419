# sorts10-3: the upgrade did not free a swapped pipeline that had one more edit under 0.4.0

**Found by** an independent test of the recovery for [core5-5](core5-5-new-stream-between-swapped-ones.md).

**Symptom.** Release 0.4.0 stopped at a swap of streams, and a further change gave the new stream another input. After the upgrade the pipeline stayed stopped.

**Cause.** In a stream without records, the restored first barrier waited for every input, also for the one of the later change. That input waited for the backlog behind the restored barrier.

**Fix.** A restored barrier awaits no input that a later change has connected (`StreamAlignment.isAligned`). Such an input has no earlier rows.

**Test.** `StoredFormatTest.continuesThePipelinesThatASwapHasStopped`, whose archive has three further histories. Without the fix each delivers 22 of 66 for each key.

**Cost.** None. One history had a [further delay](sorts10-3-sort-awaits-a-removed-relay.md).

**Why no generator reached it.** Only release 0.4.0 omits that barrier, and the simulator runs the current one.
