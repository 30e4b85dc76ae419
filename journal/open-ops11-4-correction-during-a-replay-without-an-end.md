# ops11-4: a replay without an end overwrites an InfluxDB correction that arrives while it runs

[The fix](ops11-4-correction-among-replayed-corrections.md) covers only `--before-revision`. `LaterCorrections` tells the records after the range by their revision, and a replay without an end has only an offset for that.
A fix must store that offset in the cursor. It is not built. Until then, state `--before-revision`, or replay again once the corrections have ended.

Expected failure: `ReplayLeaseTest.keepsAnInfluxCorrectionThatArrivesDuringAReplayWithoutAnEnd`.
