# repair-7: the warm-up restored discarded records

An independent test of the repair commands discarded invalid readings, and later replayed an unrelated range with `--install-state`. The live total became 1,000,002 instead of 3.

Cause: The warm-up read all retained records, and knew only of changes.

Fix: `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses a discard or reprocess that the warm-up would undo. Skipping those records is not built: it needs the position at which the discard took effect in each partition, which only the junction's task knows.

Test: `ReplayHistoryTest.refusesToUndoADiscardBeforeTheRangeAndRestoresOneInIt`.

Cost: Such a total has no exact replay until it is reset, or replayed from before the discard.

Generator: `ReplayRun` had only a bad change and its revert, and still has no backlog repairs.
