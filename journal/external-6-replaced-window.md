# external-6 and suspects-5: a replaced or reverted window overwrote upserted totals

**Found by** an independent test of the connectors, and an independent test of suspected faults.

**Symptom.** A rename without `renamedFrom`, or a revert of an aggregate, turned 40 of 40 hourly totals from 40 into 10.

**Cause.** The check knew only a split of the same junction, and exempted every change that restored definitions.

**Fix.** A new window needs `resetState` if a former one leaves its table in that change, and reverts and rollbacks have no exemption. The parts cannot be joined, because the first one's state is gone or has another layout.

**Test.** `CorrectionCheckTest.needsAResetToReplaceTheWindowsBeforeAnUpsert` and `needsAResetToRestoreWindowsBeforeAnUpsert`.

**Not covered.** A window that is added one change after its predecessor was deleted: the graph no longer shows that the table has rows.
