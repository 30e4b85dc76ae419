# J17: a forward step of a server's clock splits sessions and windows (open)

The `outages` run of the simulator found it. A step above `idleTimeout` makes every key idle, so its open windows leave as partial parts.
A `sort` releases its records, and then fails older ones that are within `lateness`.

**Cause.** Ingest time follows the clock forward at once, and no entry says that the time between two others did not pass.

**Failed attempt.** Ingest time followed a forward step at 1% above its normal rate, as it does a backward one. The session stayed whole, but
`ChainedStreamsTest.emitsAnIdleWindowWhileTheClocksStepBetweenAllHeartbeats` failed. By that rule a clock that was an hour behind would also stay wrong for 100 hours after its correction,
and its records would be beyond `maxClockSkew` for most of that time, which is worse than a split.

**Untried.** A partition could store each step in its log. Keyed relays, the streams of windows and replays would all have to pass it on, and subtract it from idle time.

**Test.** `StepKnownBugsTest.keepsASessionWholeAcrossAClockStep` is expected to fail.
