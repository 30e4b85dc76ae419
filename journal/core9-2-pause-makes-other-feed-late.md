# core9-2: after overlapping pauses, punctual readings were late or failed behind a keyed relay

An independent test of the core paused one feed of a `sort`, and resumed it while the other feed was paused. The second feed's readings missed their windows behind a keyed relay, or became dead letters of a later `sort`.

**Cause.** Only an entry of a key's own partition releases it. The first feed's backlog advanced the stream's time through the whole pause, so the wait for held rows downstream expired while those rows were overdue.

**Fix.** The stream's time stays within 2 s of the earliest due key (`OverdueRows`), as for [core9-1](core9-1-pause-makes-other-feed-idle.md).

**Failed attempt.** The first version held the time for at most 10 s, which a pause outlasts. That limit now applies only once every partition has had an entry, or while one waits inside the junction, because it may wait for that time.

**Test.** `WindowCompletenessTest.holdsARekeyedWindowForARowThatAPauseHasKeptUpstream`.

**Cost.** Timeouts downstream wait for the second feed's resume.

**The rest.** Only deferred keys held the time, which are up to 4 MiB of them in memory. A key that was dropped from them, or that a new primary had not swept, could still be late. So could those of a partition that waited at a barrier for more than 10 s.

**Fix.** The earliest due time also covers the missing keys, until one rescan of the open windows has found them (`DeferredKeys`). A partition that waits for a barrier sweeps its overdue keys.

**Tests.** `LaggingPartitionTest.reportsTheDueTimeUntilEveryDueWindowHasLeft` and `OverdueRowsTest`. Three simulated failovers did not make a row late without the fix, because heartbeats found the keys first.

**Cost.** A new primary with several ingestors scans its open windows once, 4,096 for each entry, and its stream's time waits for that for up to 10 s. So does a junction whose dropped keys are overdue.

**Why no generator reached it.** The simulated chains have idle timeouts of hours, which no pause reaches.
