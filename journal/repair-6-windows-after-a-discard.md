# repair-6: a replay after a discard gave windows second ids

An independent test of the repair commands discarded the backlog of a window's junction and replayed it. The sink's sum was 1,050 instead of 550.

Cause: The delivered ids were derived from all retained records, and nothing stored the discard.

Fix: The history stores each discard and reprocess of a junction as a `RepairEvent`, and `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses a range with one. It stays a refusal, because the event has no record positions.

Test: `ReplayHistoryTest.refusesWindowsAfterADiscardUntilTheyHaveBeenSplit`.

Cost: A discard of an empty backlog counts too.

Generator: `ReplayRun` had only a bad change and its revert, and still has no backlog repairs.
