# sorts7-4: a renamed ingestor counted as deleted

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** While a sort held a record from before a rename, a new sorted ingestor of the same sink got 409.

**Cause.** A backlog listed the former id too, and any added ingestor can replace one that the graph lacks.

**Fix.** `SinkBacklogs` follows each segment's ingestors to their current ids.

**Test.** `SortedOrderTest.acceptsAnotherSortedIngestorOfASinkAfterARename`.

**Cost.** None.

**Why no generator reached it.** `SortRules.mayNeedAllowReorder` accepts every refusal at a sink that has had another path.
