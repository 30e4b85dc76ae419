# repair-21: the range of a deleted and restored junction had no warm-up

An independent test of the repair commands deleted and restored a junction with totals, and replayed an earlier range. 100 of 150 rows were wrong.

Cause: The search for the state's start ended at the restoration, although the range precedes it.

Fix: `StateHistory` continues to the predecessor of keyed state that the range has deleted. [The rule](repair-exactness-rule.md) refuses the rest: a path with a `window`, `sort` or `resample`, and a range that starts with the deletion.

Test: `ReplayHistoryTest.warmsUpAStateThatWasDeletedAfterTheRangeAndRestored`.

Cost: None.

Generator: `ReplayRun` deletes no node. That gap remains.
