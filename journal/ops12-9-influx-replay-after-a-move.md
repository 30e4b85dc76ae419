# ops12-9: an InfluxDB replay failed once a primary of its ingestor had moved

**Found by** an independent test of replays under failovers.

**Symptom.** The replay failed at the end of its range, before the later corrections, with "it does not serve logId".

**Cause.** `Replay.readReplayedTimes` searched the logs at the primaries from the runner's start, without retries.

**Fix.** It reads the current locations, and retries as other reads do.

**Test.** `ReplayLeaseTest.deliversLaterInfluxCorrectionsAfterAMoveOfTheIngestor`.
