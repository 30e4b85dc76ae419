# core11-2: a split or drain during one feed's pause expired the other feed's state downstream

An independent test of the core edited a paused feed's filter. After the resume, the counts of the other feed's meters restarted at 1, and their sessions ended.

**Cause.** The barrier was due as soon as the backlog had been read, before the other partition had emitted its overdue rows. So it split or drained them, and they had the time of the change.

**Fix.** Such a barrier waits until the overdue rows have left, as they would have without the pause (`OverdueRows.delaysBarrier`). Their windows are then also complete instead of partial.

**Test.** `PausedInputTest.emitsTheOverdueRowsOfAnotherFeedBeforeASplitOrADrain`.

**Cost.** The barrier waits for up to 3 s for each later due time, and only in a junction with several ingestors. The limit is needed because a backlog can lack the cuts that complete those rows.

**The total.** A review of the fix found that each later due time renewed the 3 s, so the wait grew with the backlog's due times. It now also ends after 30 s (`BarrierDelay`, `BarrierDelayTest`). Rows that are overdue beyond either limit have the time of the change, as before the fix.
