# ops11-7: a replay installed a state without the records of a former type

An independent test of the operator's tools made a field a `double` in the fix of a bad change. `--install-state` ended with `exact: true`, and the live count fell from 120 to 20.

Cause: A record that does not fit the current schema was a gap only in the warm-up. In the range it counted as a failure, after the installation.

Fix: Through state, such a record is always a gap. If an ingestor has had another schema, the replay first evaluates everything without delivering, so it is refused before any effect. `--allow-partial` runs it.

Test: `ReplayOutputsTest.refusesAStateWithoutTheRecordsOfAFormerType`.

Cost: That refusal, and one more evaluation after any edit of the schema.
