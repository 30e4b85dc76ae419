# io6-8: after a revert, a backlog kept the column that it had to reset

**Found by** an independent test of the connectors.

**Symptom.** A change removed `cost` with `resetColumns: [cost]`, and was reverted during an outage of the database. Its backlog then left the `cost` of an earlier reading in each row.

**Cause.** A sink's settings apply to its backlog, and the revert removed `resetColumns`.

**Fix.** While the emitter has such a field again, its stored sink keeps the name in `formerResetColumns`. It affects only records that lack the field.

**Test.** `EmitterDeclarationsTest.retainsAResetColumnForTheBacklogWhenItsFieldReturns` and `PostgresUpsertTest.resetsAFormerResetColumnThatARecordLacks`.
