# last8-4: renaming an ingestor drained a `sort` before a session, a second sort or a keyed relay

**Found by** an independent test of the fixes of sorts.

**Symptom.** The rename got 409 without `allowReorder`.

**Cause.** `SortHolds.losesIngestor` compared node keys, and a renamed ingestor has a new one. So it counted as disconnected, which drains the sort.

**Fix.** The comparison follows the change's renames.

**Test.** `SortedOrderTest.addsHeldRecordsToAnOpenSessionThroughAnEditUpstream` and `holdsRecordsBeforeAnotherStreamThroughARenameOfTheIngestor`.

**Cost.** None.

**Why no generator reached it.** The stream runs rename no ingestor.

**An added optional field** drained a sort before a session too. The held records now pass the session's current version, with a null in that field (`JunctionStream.selectForHeldRows`). Their own version would emit a session of the new revision without it.
Test: `SortBeforeSessionTest`, of which four cases lose that value with only the planner's part.

[Other edits](open-last8-4-edits-that-drain-a-sort.md) still drain the sort.
