# external-4: a replay skipped the later copies of an exploded record

**Found by** an independent test of the connectors.

**Symptom.** 20 of 20 rows kept an earlier copy, with 0 failures.

**Cause.** The comparison of ids ignored their suffixes, and only another partition counted as an unknown order.

**Fix.** Copies of one record are ordered by their indexes. Any record that is neither newer nor older counts as a failure.

**Test.** `PostgresUpsertTest.ordersTheCopiesOfOneRecordInAReplay`.
