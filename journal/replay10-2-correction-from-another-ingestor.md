# replay10-2: a replay overwrites an InfluxDB correction from another ingestor (open)

An independent test of the replay fixes corrected a point through a second ingestor of the emitter, and then replayed with `--before-revision`. The point lost the correction, and the replay had `exact: true`.

Cause: `RangeFinder` and `StatefulReplay` select later records by `_revision`. An ingestor that neither change had in scope keeps an earlier one.

No fix has been attempted, and no test shows it yet. It needs the later outputs of all ingestors to be selected and merged by ingest time.
