# repair-20: a replay of records that had passed a former window gave second ids

An independent test of the repair commands gave a window's junction another name without `renamedFrom`, and replayed an earlier range. The sum was 1,050 instead of 550.

Cause: The former graphs were collected upstream of the current windows, which did not exist then.

Fix: `PathHistory` starts at the emitter, or at a deleted one with its sink, and `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses a window or resample that has left the path.

Test: `ReplayHistoryTest.refusesRecordsThatPassedAFormerWindow`.

Cost: None.

Generator: `ReplayRun` replaces no node. That gap remains.
