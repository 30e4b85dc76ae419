# history-71: adding or removing the path around a `sort` in a separate change loses or repeats the held records

**Found by** an independent test of the fix of [history-62](history-62-filter-behind-a-sort-drops-held-records.md), which does not cause it. It is open.

**How it shows.** One change takes a key out of a filter behind a `sort`, and the next adds a direct path for it: the sink misses the held records. If one change
deletes the direct path and the next widens the filter, it gets them twice under different ids.

**Cause.** A held record passes later steps under the revision of its release ([state-50](state-50-sorted-record-takes-a-later-revision.md)). The filter's change has no path
around the `sort` in either graph, so nothing splits.

**Fix.** None was implemented. The first order needs a fix of state-50. For the second, a `sort` could split when a destination loses its last path around it.

**Test.** `StateChangeTest.deliversHeldRecordsWhenALaterChangeAddsThePathAroundASort` is an expected failure.
