# connectors5-5: a PostgreSQL replay miscounted the rows that a trigger kept

**Found by** an independent test of the connectors' fixes.

**Symptom.** With an UPDATE trigger that returns OLD beside any INSERT trigger, 10 rows stayed wrong with 0 failures. With a normalizing trigger and `suppress_redundant_updates_trigger`, 20 right rows counted as failures. Under `upsertKey` nothing was checked.

**Cause.** An INSERT trigger makes a right row differ from its record, so the check asked only whether a repeated UPDATE touched the row. That says nothing about its values.

**Fix.** One rule: a corrected row is right if it has the values that an INSERT of the record would store. `ConflictProbe` reads that from the condition of ON CONFLICT, in a savepoint, and serves `upsertKey` too.

**Test.** `PostgresSinkTest.reportsOnlyTheCorrectionsThatATriggerSkips` and `PostgresUpsertTest.failsOnlyTheReplayedRecordsThatATriggerSkips`.

**Cost.** In a table with triggers, a chunk of corrections creates a temporary table and function, and runs its INSERT triggers once more before the rollback. A trigger that gives a written column a new value at each call makes each such row a failure.

**Limit.** Tables with inheritance children have no ON CONFLICT, and keep the former check.
