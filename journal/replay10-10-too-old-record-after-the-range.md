# replay10-10: a too-old record from after the range refused a replay

An independent test of the replay fixes sent such a record to a `sort` with two inputs, after the revert.

Cause: `SortOrderCheck` ignored the end of the range.

Fix: It tests the record's revision, unless a later state or an InfluxDB correction can depend on the record.

Test: `ReplayHistoryTest.ignoresATooOldRecordFromAfterTheRange`.

Cost: None.

Generator: No test sent a too-old record after a range with an end.
