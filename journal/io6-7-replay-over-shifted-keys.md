# io6-7, io6-9: a replay under `upsertKey` skipped rows that a bad change had filled, and overwrote newer ones

**Found by** an independent test of the connectors.

**Symptom.** A bad change moved `time` back by an hour. After the revert and replay, 220 of 240 rows stayed wrong with 0 failures. With an ordinary field named `version`, a replayed dead letter overwrote a later correction.

**Cause.** The order of ids was the only evidence. The bad change had put a later record into each row, and an equal `version` counted as newer.

**Fix.** A delivery states the record number at which its replay ends. A row from below that number is replaced, since its own record follows. Otherwise an earlier record with the row's version is older. A replay through state keeps the former rule, because its versions can belong to other records.

**Test.** `PostgresUpsertTest.replacesTheRowOfALaterRecordOnlyIfTheReplayCoversIt`.

**Cost.** Two more reads for each step of a replay. Until the replay reaches a correction of a reading, its row has the earlier value, and keeps that if the replay is cancelled.

**Keys without a timestamp, and replays through state** still skipped such a row. Applying the rule to all of them would take a table of latest values through its earlier ones. So `SurplusOutputs` compares each record's key with that under its own revision,
and `UpsertTable` states the end numbers from the first difference on. A record that was skipped before that difference leaves the replay with `exact: false`. Tests: `PostgresReplayTest.replacesTheRowsWhoseKeysABadChangeHasShifted` and `keepsTheLatestValueWhileNoKeyHasMoved`.

**Remains.** `PostgresReplayTest.replacesARowThatPrecedesTheFirstMovedKey` is the expected failure. A silent pass that compares the keys before the first delivery would fix it, at the cost of evaluating every such replay twice more. It was not built.
