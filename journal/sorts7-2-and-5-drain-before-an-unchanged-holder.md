# sorts7-2, sorts7-5: an edit upstream drained a `sort` before an unchanged `sort` or kept `window`

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** Before a second sort with equal timeouts, a filter edit made all 100 meters arrive as minutes 1, 5, 3. Before a session window or a sort with shorter timeouts, it got 409.

**Cause.** Every unsplit `window` or `sort` in scope drained the sort before it. That drain counted as harmless for equal timeouts, although a key can be idle in the second sort while it is active in the first.

**Fix.** The sort holds if the later junction, its name and its schemas are unchanged, because both versions then treat a record alike. A later sort hides a drain only if its timeouts cover the first one's `maxHoldTime`.

**Test.** `SortedOrderTest.holdsRecordsBeforeASecondSortThroughAnEditUpstream` and `addsHeldRecordsToAnOpenSessionThroughAnEditUpstream`, also with failovers.

**Cost.** An edit of that later junction itself, or of its input fields, still drains the sort. Before a second sort with equal timeouts, it now needs `allowReorder`.

**Why no generator reached it.** `SortRules.mayNeedAllowReorder` accepts every refusal of a possible drain, and the stream runs have no session windows.
