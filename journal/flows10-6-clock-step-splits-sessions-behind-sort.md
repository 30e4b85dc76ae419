# flows10-6: a forward step of the clock splits the sessions behind a sort (open)

An independent test of the flow fixes stepped the servers' clocks by 300 s. A session window behind a `sort` with an `idleTimeout` of 60 s split every session. The same window directly on the ingestor split none.

**Probable cause.** The rows have times after the step before the stream marks it. The stream's time waits for the slowest partition, and `OverdueRows` holds it while deferred keys look overdue.

**Not fixed, and no fix was tried.**

**Test.** `ClockStepTest.keepsAnActiveSessionWholeBehindASortOfSeveralPartitions`, an expected failure.

**Why no generator reached it.** The `outages` checker accepts parts after a step.
