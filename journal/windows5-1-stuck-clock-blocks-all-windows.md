# windows5-1: one meter with a stuck clock made the windows of all feeders partial

An independent test of the fixes of windows found it: behind a `sort`, a `resample` and a keyed relay, 10 of 10 windows of a healthy feeder were partial and `idleTimeout` late.
The fix of [suspects-11](suspects-11-sort-by-another-time.md) had caused it.

**Cause.** `HoldSnapshot` identified held rows by their event time. The stuck meter always had a newer row with the same time, so the snapshot was never released.

**Fix.** A sort publishes the oldest arrival time of its held records (`HeldTimes.oldestArrivalNanos`), which each key's header already had. A window waits until that is after the time at which it was passed.
That also halves the longest wait. The snapshot remains for upstream windows, which store no arrival time.

**Test.** `HeldTimesTest.doesNotAwaitTheLaterRowsOfAStuckClock`. No generator has a meter whose clock stands still.

**Cost.** One more field in a stream's entries. A window whose `idleTimeout` is below the sort's `maxHoldTime` is still partial while such a meter sends. A backlog of 0.4.0 has no arrival times, so its windows do not wait for them.
