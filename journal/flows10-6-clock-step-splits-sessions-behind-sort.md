# flows10-6: a forward step of the clock splits the sessions behind a sort

An independent test of the flow fixes stepped the servers' clocks by 300 s. A session window behind a `sort` with an `idleTimeout` of 60 s split every session. The same window directly on the ingestor split none.

**Cause.** The rows have times after the step before the stream marks it. The stream's time waits for the slowest partition, and `OverdueRows` holds it while deferred keys look overdue.

**Fix.** An entry's `HeldTimes` have the end of the latest step upstream. While the stream's time is before that, only the stream's time shows a timeout, and not that of a row (`WindowCloser.timeoutLimitNanos`).

**Rejected.** Without the new field, the stream's time would always decide. A key's split would then depend on the heartbeats of other partitions, which a replay cannot repeat.
Subtracting the step from the rows' times would put punctual records beyond `maxClockSkew` after the correction of a slow clock.

**Cost.** About 11 bytes in each entry of the stream after a step. While one partition's clock is ahead, its keys become idle downstream only by the slowest clock.

**Test.** `ClockStepTest.keepsAnActiveSessionWholeBehindASortOfSeveralPartitions`, which failed for five of its seven graphs.

**Why no generator reached it.** The `outages` checker accepts parts after a step.
