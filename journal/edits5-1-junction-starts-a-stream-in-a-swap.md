# edits5-1: a stateful junction that moved behind its `sort` and gained a `window` stopped the pipeline permanently

An independent test of the fixes of live edits found it: 1,000 of 1,000 later readings stayed on disk, also after a revert. 0.4.0 has it too.

**Cause.** The sort's old segment ran through the junction's log, and awaited the barrier there. The junction now started a stream, and awaited the sort's barrier.
The planner saw only edges between streams, and the junction had been none.

**Fix.** The [rule](core5-5-new-stream-between-swapped-ones.md) now covers every owner of a log: a stream also awaits the new streams through whose logs it has read, and a cycle is broken at a new edge into an old log.

**Test.** `SwappedRelayTest.deliversAfterAStatefulJunctionMovesBehindAStreamAndStartsOne`. The run `swappedStreams` does not give a swapped counter a holding step in the same change.

**Cost.** None.
