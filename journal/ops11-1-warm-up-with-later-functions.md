# ops11-1, ops11-9: a replay gave a junction of 0.4.0 the corrected functions

An independent test of the operator's tools added a sum behind a junction of 0.4.0 that formatted a null. A later `--install-state` ended with `exact: true` and the total 62 instead of 112. Behind a window, the corrections got new ids, and the sink summed 4,080 instead of 80.

Cause: No definition shows a junction's `ExpressionVersion`, so each former path was planned with the current one.

Fix: `ExpressionHistory` finds the version of each junction and revision from the diffs and the current graph. Both planners of former paths restore it, and two paths differ if their versions do.

Tests: `ReplayTimingTest.warmsUpWithTheFunctionsOfAnEarlierRelease` and `findsTheIdOfAWindowWithTheFunctionsOfAnEarlierRelease`.

Cost: One request for each unedited junction that has left the path.
