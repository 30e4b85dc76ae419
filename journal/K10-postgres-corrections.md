# K10: a replay reported success and corrected no PostgreSQL row

**Found.** The manual stated it as a limit.

**Cause.** The sink could not tell a correction from a redelivery, and skipped both.

**Fix.** A delivery says whether it is replayed or reprocessed. Those rows are written with `ON CONFLICT DO UPDATE`, after a row
whose other key columns changed has been moved. Without `UPDATE`, a differing row is rejected.

**Cost.** Corrections need that privilege, and look rows up by `_id`, which is slow unless an index starts with it.

**Test.** `PostgresSinkTest.replacesARowWithItsCorrection` and `rejectsACorrectionThatTheUserMayNotApply`.

**Open.** Without `SELECT`, or with a trigger that may have changed the values, the sink cannot tell whether a row that it may not
update differs. Rejecting them all would fail the ordinary replay that only adds missing rows.
