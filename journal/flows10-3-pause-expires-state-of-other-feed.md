# flows10-3: a pause of one feed of a sort restarted the other feed's running totals

An independent test of the flow fixes paused one feed of a `sort` for longer than the `expireAfter` of a later `state`. Meters that had never stopped sending restarted at 1.

**Cause.** One release spans the whole pause, and the step tested every key at the latest time of the batch.

**Fix.** `state` and `deduplicate` test a key at the time of its first row. They still store the batch's time.

**Test.** `PausedInputTest.keepsTheStateOfKeysWhoseRowsASortHoldsDuringAPause`. No test covers `deduplicate`.

**Still open.** In the sort's own junction, the paused feed's backlog evicts the entries if the pause exceeds the expiry by about 10 s (`evictsNoStateOfKeysWhoseRowsItsOwnSortHolds`, an expected failure).
Limiting eviction by the earliest due key was examined and not built: a lane that waits for memory may not sweep, and would then stop the eviction that it waits for. `resample` still uses the batch's time.

**Cost.** None measured.

**Why no generator reached it.** No simulated pause of a sort's input outlasts the expiry of a later step.
