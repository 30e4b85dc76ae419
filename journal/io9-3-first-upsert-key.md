# io9-3: an emitter's first `upsertKey` stopped its backlog

**Found by** an independent test of the connectors.

**Symptom.** The backlog lacked a field of the new key, and waited for an index that the table had.

**Cause.** The former keys had no entry for `_id`, and a key was chosen although its field was optional in the backlog.

**Fix.** The empty key stands for it, and the writer decides by the key of the records.

**Test.** `PostgresUpsertTest.insertsABacklogFromBeforeTheFirstUpsertKeyByItsIds` and `EmitterDeclarationsTest.retainsTheIdAsTheKeyBeforeTheFirstUpsertKey`.
