# io7-7: a trigger that fills a field with a volatile value made every correction a failure

An independent test of the sinks filled a field with `clock_timestamp()` in an `INSERT` trigger. A replay corrected all 10 rows, and counted 10 failures.

Cause: `ConflictProbe` ran the trigger again, and compared the row with that second value.

Fix: If a row differs, the probe runs once more, and ignores each field in which its two runs differ.

Test: The case `stamping` of `PostgresUpsertTest.failsOnlyTheReplayedRecordsThatATriggerSkips`.

Cost: One more undone `INSERT` for a batch with a differing row.

Generator: The simulator has no PostgreSQL sink.
