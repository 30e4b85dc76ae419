# K27: two Java tests failed now and then

**Found by** the test suite and a release check. All runs below shared their cores with other builds and tests.

## `NativeIngestTest.followsPlannedMovesWithoutARetry`

**How it showed.** The producer counted two retries instead of none. Every record was appended once and in order.

**Cause.** A gateway follows a move for 600 ms, and then lets the producer retry. The test measured that time on the real clock, so
a longer pause of its JVM during a move failed it. Load alone did not reproduce that; pauses of 700 ms by `SIGSTOP` did.

**Fix.** In this test, only the servers' timers advance their clock. The 600 ms, the workload and the assertions are the same.
The product is unchanged.

| Version | Pauses | Passed |
| --- | --- | --- |
| Before | None | 1,300 of 1,300, in two JVMs |
| Before | 60 | 998 of 1,000; the others had 2 and 3 retries |
| After | 240 | 1,000 of 1,000 |
| After | None | 20 of 20, each in a new JVM |

**Cost.** The test no longer notices 600 ms of computation during a move.

## `OversizedInputTest.keepsTheDeadLettersOfALargeRequest`

It failed once, on two cores. Both of its cases passed 20 of 20 runs on 20 cores, and 5 of 5 on two. The cause of that failure is
unknown, and nothing was changed.
