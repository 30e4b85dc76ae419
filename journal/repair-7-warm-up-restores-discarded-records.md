# repair-7: the warm-up restored discarded records

An independent test of the repair commands discarded invalid readings, and later replayed an unrelated range with `--install-state`. The live total became 1,000,002 instead of 3.

Cause: The warm-up read all retained records, and knew only of changes.

Fix: The discard of a paused junction stores the range of each partition (`DiscardStarts`), and the warm-up skips those records at that junction (`DiscardedRecords`). The first attempt refused every such replay. That [remains](open-replay-warm-up.md) where the range is unknown.

Test: `ReplayHistoryTest.skipsADiscardBeforeTheRange`, `restoresADiscardInTheRangeAlsoForLaterReplays`.

Cost: Such a discard waits up to 5 s for the cursors to reach the stopped lanes.

Generator: `ReplayRun` has no backlog repairs. That gap remains.
