# ops12-3, ops12-7: an InfluxDB replay extended its range without end, or only once

**Found by** an independent test of replays. Both were regressions of [ops11-4's fix](ops11-4-correction-among-replayed-corrections.md) and of the merge of ingestors.

**Symptom.** Beside a meter that repeated its timestamp, a replay never ended. With a second ingestor, it overwrote a correction that arrived among the replayed ones, and was exact.

**Cause.** `Replay` and `StatefulReplay` extended the range after each delivered correction, and `MergedRanges` only once.

**Fix.** All three extend it again within one `ExtensionLimit`, and end with `exact: false` at that limit.

**Failed attempt.** A limit of 8 extensions alone: if corrections arrive faster than the replay's rate, each extension is longer than the last. The replay now also ends if they grow.

**Tests.** `ReplayLeaseTest`: `endsAnInfluxReplayBesideASourceThatRepeatsATimestamp`, `keepsAnInfluxCorrectionThatArrivesDuringReplayedCorrections`.

**Cost.** The count is not stored, so it restarts with another runner, and with each request of a client that runs the steps itself.
