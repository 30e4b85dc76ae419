# core9-2: after overlapping pauses, punctual readings were late or failed behind a keyed relay

An independent test of the core paused one feed of a `sort`, and resumed it while the other feed was paused. The second feed's readings missed their windows behind a keyed relay, or became dead letters of a later `sort`.

**Cause.** Only an entry of a key's own partition releases it. The first feed's backlog advanced the stream's time through the whole pause, so the wait for held rows downstream expired while those rows were overdue.

**Fix.** The stream's time stays within 2 s of the earliest due key (`OverdueRows`), as for [core9-1](core9-1-pause-makes-other-feed-idle.md).

**Failed attempt.** The first version held the time for at most 10 s, which a pause outlasts. That limit now applies only once every partition has had an entry, or while one waits inside the junction, because it may wait for that time.

**Test.** `WindowCompletenessTest.holdsARekeyedWindowForARowThatAPauseHasKeptUpstream`.

**Cost.** Timeouts downstream wait for the second feed's resume. Only deferred keys hold the time, which are up to 4 MiB of them in memory. So a key can still be late if a new primary has not swept it, or beyond about 30,000 due keys in one instance.

**Why no generator reached it.** The simulated chains have idle timeouts of hours, which no pause reaches.
