# A backlog of 0.3.0 behind a `sort` and a counter stopped after the upgrade

`StoredFormatTest.continuesTheBacklogsAroundWindowsAndSorts` found it: the emitter stopped at 143 of 440 records.

**Cause.** Since the fix of D1, only a segment that closes a cycle of waits defers its rows. `WaitCycles` followed only predecessors that had closed by a segment's opening revision.
A converted segment also awaits the stored segment that it mirrors, which closes later and awaits the stream's older rows.

**Fix.** `WaitCycles` follows that wait too. The test is unchanged. A first version let every converted segment defer its rows after 1 s, also without a cycle, and missed one whose revision only closes a stored segment.

**Other tests.** Two cases of `JunctionStreamTest` expected the deferral after 1 s that D1 removed. They now require no output during the wait, and the sorted order after it.
`RestoredIdTest` passes `allowReorder` to its edit of `partitions`.

**Cost.** In such a cycle the segment defers its rows after 1 s, as in 0.4.0, which can unsort a backlog from before 0.4.0. No test shows the order without a cycle.
