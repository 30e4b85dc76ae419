# history-80: the rest of a split window was complete after an edit of `time` or a reverted removal

**Found by** an independent test of recorded histories. A sink received 10 kWh with `partial: true`, and then 5 kWh of the same key and interval with `partial: false`.

**Cause.** Only the window's table records a split, and those changes discard it. The fix of [state-7](state-7-reset-marks-window-complete.md) keeps it only across a reset.

**Fix.** From feature level 2, the planner notes that a new table follows a former window (`StateLineage.followsFormerWindow`): in the same change, or in a retained one with that node id.
A key's first record then bounds what the former window can have held, and the windows that start below that bound are partial.

**Cost.** In such a junction the first windows of every key are partial, also of a key that appears much later.

**Open.** The bound is wrong if the former window would have found that first record late. An exact one needs the former table, which a junction without state no longer has.
The ingest time is a safe bound, but would make every window of every later backfill partial. Neither was implemented.

**Tests.** `WindowCompletenessTest.marksTheRestOfASplitWindowAsPartialAfterAnEditOfItsTime` and `marksTheRestOfASplitWindowAsPartialAfterItsRemovalIsReverted`.
`marksTheRestOfARestoredWindowAsPartialAfterALateRecord` is the expected failure.
