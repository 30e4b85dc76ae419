# Adding a field to `upsertKey` stopped the emitter for good

**Found by** an independent test of the connectors.

**Symptom.** One change added a field and extended `upsertKey` by it. The records in flight lacked the field, and no revert or reprocess delivered them.

**Cause.** A sink's settings apply to its backlog, and `upsertKey` names fields, which belong to a revision.

**Fix.** Such records use the unique index on the key fields that they have. If the table has lost that index, they use the new one with the column's literal default. Making `upsertKey` a part of the revision was rejected: the former index is dropped as soon as the new key is needed.

**Test.** `PostgresUpsertTest.upsertsRecordsFromBeforeAFieldWasAddedToTheKey`.
