# flows10-3: a pause of one feed of a sort restarted the other feed's running totals

An independent test of the flow fixes paused one feed of a `sort` for longer than the `expireAfter` of a later `state`. Meters that had never stopped sending restarted at 1.

**Cause.** One release spans the whole pause, and the step tested every key at the latest time of the batch.

**Fix.** `state` and `deduplicate` test a key at the time of its first row. They still store the batch's time.

**Test.** `PausedInputTest.keepsTheStateOfKeysWhoseRowsASortHoldsDuringAPause`. No test covers `deduplicate`.

**The rest.** In the sort's own junction, the paused feed's backlog evicted the entries if the pause exceeded the expiry by about 10 s. `resample` and `window` still used the batch's time.

**Rule.** A held row has the time at which it would have left without a lag. Every step reads state at that time (`StateDeclaration.getReadNanos`), and nothing is evicted
beyond the earliest such time of a row that is still to come (`getOldestReadNanos`). A lane that waits for memory sweeps its due keys, so it does not stop the eviction that it waits for.

**Tests.** The same test with a pause of 40 s, and `keepsTheReadsOfAResampleWhileASortHoldsItsRows`. With `resample` in a junction of its own, that test passed before the fix too.

**Cost.** Eviction waits for overdue rows.

**Why no generator reached it.** No simulated pause of a sort's input outlasts the expiry of a later step.
