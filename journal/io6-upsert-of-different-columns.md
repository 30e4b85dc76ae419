# An upsert dropped the output of a second emitter with other columns

**Found by** an independent test of the connectors.

**Symptom.** One emitter wrote each meter's latest reading and another its latest sag, to other columns of one row. A sag was dropped whenever its emitter was the slower one, without a fault or a failure.

**Cause.** A record did not replace a row with a later `_id`. That assumed that the later record had written the same columns.

**Fix.** The planner (`SharedRows`) stores in each sink the fields that another emitter of the table lacks. An older record still sets those. The id's suffix cannot tell the emitters apart, because exclusive routes have none. Dropping the comparison for every table with further columns was rejected: two emitters with equal fields need it.

**Test.** `PostgresUpsertTest.setsTheUnsharedColumnsOfARowFromALaterRecord` and `EmitterDeclarationsTest.marksTheFieldsThatAnotherEmitterOfAnUpsertedTableLacks`.

**Cost.** A change of an emitter with `upsertKey` scans the graph's nodes. A stored graph gets the property at the next edit of one of those emitters.
