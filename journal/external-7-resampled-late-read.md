# external-7: valid corrections became dead letters at an upsert

**Found by** an independent test of the connectors.

**Symptom.** With `window`, then `resample`, a backfilled read left 40 of 40 intervals at their estimates.

**Cause.** Every id with `/late` counted as a late window record, also that of an interval computed from one.

**Fix.** Such a record is stored if a copy index follows `/late` and its `version` is above 0, which that of a late record never is.

**Test.** `PostgresUpsertTest.storesAnIntervalThatALateReadHasCorrected`.
