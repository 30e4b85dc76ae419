# sorts7-7: no option drained an observed `sort` before a split window

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** Behind a sort with an emitter and a window, a replay across a bad filter got 409, even if both changes had `allowReorder`.

**Cause.** The planner held the sort whenever a destination observed it, and a replay cannot repeat the parts that held records form.

**Fix.** With `allowReorder`, the planner drains the sort.

**Test.** `SortedOrderTest.drainsAnObservedSortBeforeASplitOnlyWithAllowReorder`.

**Cost.** Such a change can unsort the emitter. Without the option, the order is kept and the replay is still refused.

**Why no generator reached it.** No test of replays had a second consumer of the sort.
