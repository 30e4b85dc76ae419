# repair-21: the range of a deleted and restored junction had no warm-up

An independent test of the repair commands deleted and restored a junction with totals, and replayed an earlier range. 100 of 150 rows were wrong.

Cause: The search for the state's start ended at the restoration, although the range precedes it.

Fix: `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses a state that starts in or after the range and had a predecessor.

Test: `ReplayHistoryTest.refusesTheRangeOfAStateThatWasDeletedAndRestored`.

Cost: That range has no exact replay.

Generator: `ReplayRun` deletes no node. That gap remains.
