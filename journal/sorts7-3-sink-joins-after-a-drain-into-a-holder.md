# The rest of sorts7-3: a sink that joined a `sort` after its drain into a later step got unsorted records

**Found by** the fix of [sorts10-1](sorts10-1-older-record-misses-the-drained-ones.md), which left it open.

**Symptom.** An edit drained the first of two sorts. An emitter that the next change connected to the first got minutes 4, 3, without `allowReorder`.

**Cause.** After such a drain, older records leave at once, because the later step's timeouts are running. One stream cannot also have them sorted. The planner refused a new destination only in the draining change.

**Fix.** It also refuses one within the sort's `maxHoldTime` after that change (`SortInterruptions.addEarlierDrain`, `EarlierDrains`). After that time, such a record would leave at once or fail without the drain too. Idle ingestors, `resetState` and `allowReorder` lift the refusal.

**Test.** `SortedOrderTest.refusesANewSinkForMaxHoldTimeAfterADrainIntoALaterStep` replaces the expected failure. `SortRules` accepts the new reason for a refusal.

**Failed attempt.** Sorting those records broke the order in the later step.

**Not tried.** Holding an older record until just before the later step times out. That needs a stored deadline for each key, and a window's `idleTimeout` can be shorter than the time for which the new sink needs the order.

**Cost.** The refusal. Its time is measured with the leader's clock, and it needs the draining change in the retained history.
