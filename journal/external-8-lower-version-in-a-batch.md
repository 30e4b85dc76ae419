# external-8: a lower version won within one batch

**Found by** an independent test of the connectors.

**Symptom.** Version 2 and then version 1 of a key, from two ingestors, left version 1.

**Cause.** Only the last staged row of each key was written.

**Fix.** A key's rows are divided wherever `UpsertOrder` knows the next one to be older, and each part has its own statement.

**Test.** `PostgresUpsertTest.keepsTheHigherVersionWithinOneBatch`.
