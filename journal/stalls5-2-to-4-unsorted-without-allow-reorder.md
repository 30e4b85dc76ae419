# stalls5-2, stalls5-3, stalls5-4 and the rest of D1: sinks were unsorted without `allowReorder`

**Found by** an independent test of the fixes of stalls and sort order.

**Symptom.** All meters arrived as minutes 1, 2, 5, 3, 4, 6 after an ingestor was replaced, after an edit before a second `sort` with a shorter `idleTimeout`, or after a sink bypassed its sort and returned. So did the keys of an ingestor that moved between two sorts.

**Cause.** Two checks listed the known ways to interrupt a sort, each with its own exemptions: one compared ingestors by id and trusted any later holding step, and the other ignored sinks that had already left.

**Fix.** `SortInterruptions` has one rule: an ingestor may not arrive at a destination through a sort while it departs from one there, nor arrive from another path at a sort from which one departs. A departure lasts until it has retired (`SinkBacklogs`). `SortExchanges` is gone. The edit of stalls5-3 now holds both sorts (edits5-4).

**Test.** The four `refuses...` tests of `SortedOrderTest` for a replacement, a shorter timeout, a returning sink and a moved ingestor. `SortRules.mayLeaveSort` no longer excuses a return without `allowReorder`.

**Cost.** A move of an ingestor between two sorts of one sink needs `allowReorder`, unless it is [idle](seeds-1b-and-repair-22-refusals-of-harmless-changes.md). Disconnect it first, and connect it once that change has retired. The revert of a guard passes the whole rule.

**Also fixed.** The new check of refusals found that an edit of `partitions` made a known path around a keyed relay count as new (`WindowEffectsTest.reportsNoKnownBypassAgainAtAnEditOfPartitions`).

**Why no generator reached it.** All simulated holders have one `idleTimeout`, a replaced ingestor keeps its name, and the checker excused a returning sink.
