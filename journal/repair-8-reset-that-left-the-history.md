# repair-8: a replay ignored a reset that had left the history

An independent test of the repair commands evicted a reset from the history. The installed total was 1,003 instead of 3.

Cause: The search for the state's start ended silently at the oldest change.

Fix: `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses a state that is older than the history, unless it has since been split or needs no record that old. Storing the state's start in the node is not enough, because the edits and repairs since then expire too.

Test: `ReplayHistoryTest.refusesAStateThatIsOlderThanTheHistory`.

Cost: A total that is older than 10,000 changes has no exact replay.

Generator: The history's limits are constants, which no simulated run reaches. That gap remains.
