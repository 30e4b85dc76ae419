# replay5-6: a renamed variable had no warm-up

An independent test of the fixes of replays renamed a variable after the range. The replay replaced 1,010 by 10.

Cause: A predecessor was searched only under the current name.

Fix: By [the rule of the warm-up](replay-warm-up-rule.md), former definitions get the current names, and a rename counts as a reset. If the successor has another definition, the replay is refused.

Test: `ReplayHistoryTest.warmsUpAStateThatWasRenamedAfterTheRange`, `refusesARangeWhoseStateAnotherVariableHasReplaced`.

Cost: Reading the history parses both definitions of each edit.

Generator: `ReplayGraph` edited only upstream of all state. `EditedTotal` now renames the total, before and after the range.
