# seeds-2a, seeds-2b: two default seeds fail

A run of CI found both at ae13d3914, after three fixes were merged. Both pass at fc540e6ed. No checker or seed was changed: `ClusterSimulationTest` still runs them, as expected failures.

**seeds-2a** is seed 11 of `cluster`. Its backlogs do not finish, and the run takes minutes, with many rounds of `InputCuts` in one of three thread dumps. It passes without 091735ec6.
Undoing each of these parts of that commit alone did not help: the barrier's time, the wait of a first segment, the wait of a state copy, the expiry at a row's time, and the slowest input's time.
So either its horizons cause it, or it only shifts the trace to an older fault. The commit was kept, because it ends a silent loss in `deduplicate`.

**seeds-2b** is seed 135 of `streams`. Revision 8 drains a `sort` and removes the next one, with `allowReorder`, and then the second 46 reaches the sink after 47, both of revision 8. It passes without 42c6c99f3 and b6ee4ac01, and also without 091735ec6.
A guess is that [an older record leaves at once](../docs/graph.md#sorted-records) for a later `sort` that is gone, as in the rest of sorts7-3. Whether `allowReorder` permits that order was not examined.
