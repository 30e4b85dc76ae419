# core9-1: a pause of one feed made the other feed's rows idle or late in the next window

Two independent tests of the core paused one of two feeds of a `window` or `sort`. In the first, a row of the other feed was late in a window behind a keyed relay. In the second, meters that had
never stopped sending got two sessions.

**Cause.** The junction holds the healthy feed's rows during the pause, and emits them at that feed's next entry after it. By then the time of its stream had jumped to the present, so the timeouts downstream had expired.
The rows then had that entry's time too, so their keys seemed to have been silent for the whole pause.

**Fix.** An overdue row keeps the time at which it would have left. Its date is at most 2 s after it was due (`EmittedWindows`), and the stream's time stays within 2 s of the earliest due key (`OverdueRows`).
The next step tests a key for idleness at its first row in a batch, and dates its own outputs by the row that causes them.

**Test.** `WindowCompletenessTest.holdsARekeyedWindowForARowThatAPauseHasKeptUpstream` and `keepsASessionWholeWhileAPauseHoldsItsRecordsUpstream`.

**Cost.** See [core9-2](core9-2-pause-makes-other-feed-late.md).

**Why no generator reached it.** The simulated chains have idle timeouts of hours, which no pause reaches.
