# io6-10: a replay with an end put an old reading over its later correction in InfluxDB

An independent test of the connectors corrected a reading after a revert, and replayed with `--before-revision`. 20 of 20 points went back to their first value.

Cause: Line protocol has no conditional write, and the replay stopped before the correction.

Fix: Such a replay reads on to the present. `LaterCorrections` stores the earliest and latest event time of each key in the range, and selects the later outputs between those.
Running the whole replay to the present would give all later records the current steps, which the end is meant to prevent.

Test: `ReplayOutputsTest.keepsTheLaterCorrectionOfAnInfluxPoint`, with and without state.

Cost: The replay reads all later records, and without state evaluates its range once more. With several ingestors, a keyed relay or edited `partitions`, one server runs it.

Generator: The simulator's sinks keep every delivery, and have no points.
