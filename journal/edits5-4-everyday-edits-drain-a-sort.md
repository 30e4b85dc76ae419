# edits5-4: everyday edits behind a `sort` needed `allowReorder`

**Found by** an independent test of the fixes of live edits.

**Symptom.** Behind `sort -> keyed relay` or `[sort, state] -> window`, a new filter, another format or a new emitter got 409.

**Cause.** A keyed relay, a `window` and a second `sort` gave every input row the revision of their latest barrier. So the planner drained each sort before them, and since the fix of D1 a drain needs `allowReorder`.

**Fix.** They keep a held row under its revision. A keyed relay stores up to which barrier an input has held rows, tags those rows, and advances its `oldestHeldRevision` from the statuses of its partitions. A junction stores that in its `StreamHistory`: a sort holds the row under the old revision, and a split window emits it as a further old part. A sort is still drained before a split window if no sink or state observes that, because a replay cannot repeat further parts.

**Test.** `SortedOrderTest.holdsRecordsBeforeAKeyedRelay`, `holdsRecordsBeforeASecondSortWithAShorterTimeout` and `addsHeldRecordsToWindowPartsOfTheirRevision`, also with failovers.

**Failed attempt.** Holding while keys can move between the inputs of the relay deadlocked seed 65 of `swappedStreams`: one input waited for the held rows, which followed a barrier that waited for that input. Those changes still drain.

**Cost.** Up to one further partial part for each held record and window, and such a split cannot be replayed. Kept, session and corrected windows in scope, state or a relay behind a split window, and the removal of a relay still drain. `StreamHistory` has version 3.

**Why no generator reached it.** The simulated operator accepted every refusal. `SortRules.mayNeedAllowReorder` and `StreamRules.mustHold` now predict them without the planner.
