# J17: a forward step of a server's clock split sessions and windows

The `outages` run of the simulator found it. A step above `idleTimeout` made every key idle, so its open windows left as partial parts.
A `sort` released its records, and then failed older ones that were within `lateness`.

**Cause.** Ingest time follows the clock forward at once, and no entry said that the time between two others had not passed.

**Fix.** Each replica compares ingest times with its monotonic clock, and the primary stores a step of 1 s or more in the next entry (`ClockStepDetector`). A failover to a clock that is ahead is a step too.
A window or sort stores the steps in its state, and its timeouts skip them (`TimeoutClock`). A replay reads the same entries.

| The junction's time | Skips |
| --- | --- |
| That of a key's partition | The steps of that partition |
| That of several ingestors, a keyed relay or a window upstream, which is the slowest input's | A step only as far as that time jumps over it. Otherwise one fast clock would delay all keys by its lead |

**Failed attempt.** Ingest time followed a forward step at 1% above its normal rate, as it does a backward one. A clock that was an hour behind would then stay wrong for 100 hours after its correction,
and its records would be beyond `maxClockSkew` for most of that time, which is worse than a split.

**Test.** `ClockStepTest`. Several simulated runs had used a step to make keys idle, which is why none objected to it. They now call `Simulation.skipTime`, and
`ChainedStreamsTest.emitsAnIdleWindowWhileTheClocksStepBetweenAllHeartbeats` requires that the window leaves after its real timeout and not before.

**Cost.** Entries have a flag and 8 more bytes after a step, and the stream history has a fourth version. A step while the server is down cannot be told from the downtime, and counts.
So the checker of the `outages` run, which kills servers, still accepts parts that add up.
