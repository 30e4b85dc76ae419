# sorts7-3 (open): a sink that joins a `sort` after a drain gets unsorted records

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** An edit drains a sort that only a window reads, which needs no option. An emitter that the next change adds gets minutes 4, 3, 6, which are all within `lateness` of the drained records.

**Cause.** `WindowBatch.holdRecord` emits a record at once if it is older than the key's drained ones. That time outlasts the change, and `SortInterruptions` sees only the backlogs of the new sink.

**Possible fix.** Hold such a record as usual. That changes the documented effect of every drain, and has not been tried.

**Test.** `SortedOrderTest.sortsRecordsForASinkThatJoinsAfterADrain` is an expected failure.
