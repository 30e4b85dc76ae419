# ops11-4: a replay without an end overwrites an InfluxDB correction that arrives while it runs

[The fix](ops11-4-correction-among-replayed-corrections.md) covers only `--before-revision`. `LaterCorrections` tells the records after the range by their revision, and a replay without an end has only an offset for that.
A fix must store that offset in the cursor. It is not built. Until then, state `--before-revision`, or replay again once the corrections have ended.

A second review tried to reuse the extensions of a closed range, and rejected that design without building it:

- `Replay.readReplayedTimes` finds the range again at the head of the log. Without an end, new readings would then count as replayed times, and be delivered as corrections.
- Each extension replaces the cursor's range, so a successor no longer knows the original end offset.
- `Replay.replayRange`, `Replay.isRequested` and `StatefulReplay.passEntry` each end the range by `ReplayRequest.hasEnded`, which compares only revisions. `--install-state` has no extension at all.

Expected failure: `ReplayLeaseTest.keepsAnInfluxCorrectionThatArrivesDuringAReplayWithoutAnEnd`.
