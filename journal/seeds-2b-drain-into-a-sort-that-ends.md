# seeds-2b: older records left a drained sort unsorted for a later sort that was gone

**Found by** seed 135 of the simulator's `streams` run in CI, at ae13d3914. It is a regression of [sorts10-1](sorts10-1-older-record-misses-the-drained-ones.md).

**Symptom.** One change drained a `sort` and removed the next one. Two later records, both older than the drained ones, reached the sink in the order of their arrival.

**Cause.** The planner chose `Release.DRAIN_INTO_HOLDER` if the later junction still existed, even if it had lost its sort, was drained too or no longer read the first.

**Fix.** The later step must keep the drained records, and still be downstream (`StreamEffects.drainsIntoHolder`).

**Test.** `SortedOrderTest.sortsOlderRecordsAfterADrainThatEndsTheLaterSort`.

**Cost.** None.
