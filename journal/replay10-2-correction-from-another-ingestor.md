# replay10-2: a replay overwrote an InfluxDB correction from another ingestor

An independent test of the replay fixes corrected a point through a second ingestor of the emitter, and then replayed with `--before-revision`. The point lost the correction, and the replay had `exact: true`.

Cause: Later records were selected by `_revision`, and an ingestor that neither change had in scope keeps an earlier one. Without state, the ingestors were also replayed one after the other. Neither depended on `--before-revision`.

Fix: Such a replay reads all ingestors from the time of its first record, in the order of ingest time (`MergedRanges`). An output from outside the range is delivered if `LaterCorrections` selects it.
If that ingestor's log lacks those records, or its state was built with other steps, the replay ends with `exact: false`.

Test: `ReplayOutputsTest.keepsTheInfluxCorrectionOfAnotherIngestor`.

Cost: One server runs an `influx` replay with several ingestors, and it reads all of them. Without state it evaluates the range once more.

Generator: The simulator's sinks keep every delivery, and have no points.
