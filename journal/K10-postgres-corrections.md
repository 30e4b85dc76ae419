# K10: a replay reported success and corrected no PostgreSQL row

**Found.** The manual stated it as a limit.

**Cause.** The sink could not tell a correction from a redelivery, and skipped both.

**Fix.** A delivery says whether it is replayed or reprocessed. Those rows are written with `ON CONFLICT DO UPDATE`, after a row
whose other key columns changed has been moved. Without `UPDATE`, a differing row is rejected.

**Cost.** Corrections need that privilege, and look rows up by `_id`, which is slow unless an index starts with it.

**Test.** `PostgresSinkTest.replacesARowWithItsCorrection` and `rejectsACorrectionThatTheUserMayNotApply`.

**Second fix.** Without `SELECT`, or with a trigger, such a row was still skipped in silence. A user with `UPDATE` alone now
overwrites it. Otherwise `RowCorrection` lists the rows that may remain wrong, and the replay counts each as a failure while it adds
the missing rows. So for a user who may neither read nor update the columns, a replay over existing rows exits with 1 even if they
are right. A reprocess has returned by then, so it gives a dead letter or a warning. The test is
`PostgresSinkTest.addsMissingRowsInAReplayAndReportsEachRowThatItMayNotHaveCorrected`.
