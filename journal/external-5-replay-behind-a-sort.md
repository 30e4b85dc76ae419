# external-5: a replay behind a `sort` restored an older row

**Found by** an independent test of the connectors.

**Symptom.** 20 of 20 rows went from minute 10 back to minute 9, with `exact: true`.

**Cause.** A replay compared record numbers, whose order the `sort` had changed.

**Fix.** There, a replayed record replaces only the row with its id. For another row the order is unknown, so it stays, and the replay counts a failure.

**Test.** `PostgresUpsertTest.failsAReplayedRecordThatASortMayHavePutBeforeItsRow`.
