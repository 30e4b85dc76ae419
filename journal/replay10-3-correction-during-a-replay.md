# replay10-3: a replay overwrote an InfluxDB correction that arrived while it ran

An independent test of the replay fixes sent one during a replay with `--before-revision`, through state or to a partition without later records.

Cause: Only a stateless replay read on, and only in partitions that had later entries when it was planned.

Fix: Once the sink has the range, both kinds read the entries that have arrived since, in every partition.

Test: `ReplayOutputsTest.keepsAnInfluxCorrectionThatArrivesDuringTheReplay`.

Cost: One more read of each partition.

Generator: The simulator's sinks keep every delivery, and have no points.
