# seeds-1b: a change that moved no key widened an earlier wait, and unsorted the records

Seeds 5272112, 5542755 and 5421129 of the `streams` runs showed it. On real processes, 100 of 100 meters got minute 5 before minute 3.

**Cause.** A segment inherits the predecessors of the previous one, which a discard can skip. The wait was then bounded by the new segment's revision,
so it covered records that had nothing to do with the move, and its deferral interrupted the sort a second time.

**Fix.** An inherited wait keeps the revision at which it arose (`FlowRecord.Segment.inheritedRevisions`), and causes no deferral. A segment that 0.4.0 has stored keeps its wider wait.

**Tests.** `SortedOrderTest.awaitsNoLaterRecordsOfAnotherSortAfterAChangeThatMovesNoKey`. The generator reached it, but the checker excused nearly every such case; see [D1](D1-deferral-without-a-cycle.md).

**Cost.** One stored field.
