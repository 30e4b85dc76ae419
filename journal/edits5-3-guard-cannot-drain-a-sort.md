# edits5-3: a guard could not revert a bad change that had added a window behind a `sort`

An independent test of the fixes of live edits found it: the guard saw a loss of 100% and ended as `failed`, and 0 of 1,000 later readings arrived.

**Cause.** Since the fix of D1, a drain needs `allowReorder`. A guard set that only if the guarded change had drained, but adding a window holds the sort, and removing it drains.

**Fix.** The leader lets the revert of a guard interrupt a sort's order, as in 0.4.0. The guess from the guarded change's plan is gone.

**Test.** `GuardTest.revertsAChangeThatAddedAWindowBehindASort`. No random run has a guard.

**Cost.** Such a revert can reorder the records that the sort holds.
