# seeds-2a: lanes that waited at a barrier fetched it without end

**Found by** seed 11 of the simulator's `cluster` run in CI, at ae13d3914. Commit 091735ec6 only shifted the trace.

**Symptom.** The run took many minutes. Nine lanes of three windows reached the barrier of revision 32 about 180 times in each simulated millisecond. A status request then took more than 40 simulated seconds, although all changes had retired.

**Cause.** A barrier above its subscription's window needs a loan, which a waiting lane returns ([simulator-27](simulator-27-wide-flush-exhausts-the-feed-budget.md)). That makes the entry evictable, and wakes the feed's readers. Once the barriers exceeded the retained buffer, each one evicted another, whose lane fetched it again and returned the loan again.
With the default limits, that needs barriers above 64 KiB and 24 MiB of them on one server.

**Fix.** A reader that returns its loan keeps the barrier (`FeedReader.pendingBarrier`). Enabled only in the stalled state of the original trace, it let that run finish and pass its checks.

**Test.** `FeedReaderTest.fetchesNoBarrierAgainAfterReleasingItsLoan`. Two scripted clusters, with 200 ingestors before a sort and one paused input, did not sustain the loop.

**Failed attempts.** Undoing parts of 091735ec6, one at a time.

**Cost.** One entry in memory for each log of a lane that waits at a barrier, outside the feed budget. The lane's decoded `StreamBarrier` was already kept.
