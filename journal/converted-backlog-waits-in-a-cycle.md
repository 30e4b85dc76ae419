# A backlog of 0.3.0 behind a `sort` and a counter stopped after the upgrade

`StoredFormatTest.continuesTheBacklogsAroundWindowsAndSorts` found it: the emitter stopped at 143 of 440 records.

**Cause.** Since the fix of D1, only a segment that closes a cycle of waits defers its rows. `WaitCycles` followed only predecessors that had closed by a segment's opening revision.
A converted segment also awaits the stored segment that it mirrors, which closes later and awaits the stream's older rows.

**Fix.** Such a segment closes a cycle. The test is unchanged.

**Other tests.** Two cases of `JunctionStreamTest` expected the deferral after 1 s that D1 removed. They now require no output during the wait, and the sorted order after it.
`RestoredIdTest` passes `allowReorder` to its edit of `partitions`.

**Cost.** Such a segment defers its rows after 1 s even without a cycle, as in 0.4.0, which can unsort a backlog from before 0.4.0.
