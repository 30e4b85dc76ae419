# replay10-1: a replay wrote discarded readings from after its range to InfluxDB

An independent test of the replay fixes discarded wrong readings at a paused emitter, and then replayed an earlier range with `--before-revision`. The point got the discarded value, and the replay had `exact: true`.

Cause: The fix of io6-10 delivered each later output with a replayed time, whether or not the sink ever had it. The history stored no discard of an emitter's backlog.

Fix: `EmitterEvents` stores the revisions and time of such a discard. `LaterCorrections` omits an output within the bounds of a discard on the path, or whose record had no output under its own revision.
The replay then ends with `exact: false`, because no log stores which of those the sink got before the discard, or from another replay.

Test: `ReplayOutputsTest.deliversNoLaterInfluxPointThatWasDropped`.

Cost: Up to two history events for each discard. Later records with other steps are evaluated twice. Behind a `sort`, only discards are detected, and none that an earlier build has made at an emitter.

Generator: The simulator's sinks keep every delivery, and have no points.
