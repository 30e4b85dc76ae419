# seeds-1b, repair-22: changes that disturb no order needed `allowReorder`

**Found by** the reproductions of two earlier bugs, whose setups got 409 since the fix of stalls5-2.

**Symptom.** Moving an ingestor that had never had a record between two sorts of one sink was refused. So were a drain of an empty sort, and `resetState` on a sort.

**Cause.** `SortInterruptions` knew only the graph, so it assumed that every sort holds records of every ingestor.

**Fix.** A conflict now names the ingestors whose records it concerns. The leader asks their partitions whether they have been idle for the sort's `maxHoldTime` (`IdleChecks`). An idle partition defers new records until its barrier, so none arrives between the answer and the change. A dry run asks too, and defers nothing. A sort that is put with `resetState` causes no conflict.

**Tests.** In `SortedOrderTest`: `movesAnIdleIngestorBetweenSortsThatHoldOtherRecords`, `sortsTheFirstRecordOfAnIngestorThatRacesWithItsMove`, `refusesToMoveARenamedIngestorWhoseFormerRecordsAreHeld`, `drainsASortOnceItsIngestorHasBeenIdleForMaxHoldTime` and `drainsASortThatTheChangeResetsExplicitly`. The tests of refusals now send a record first. `refusesToReturnAnIngestorToItsFormerSort` again checks that the return is accepted after the retirement.

**Cost.** One more round trip for such a change, and two fields in a preparation. The deferral was [stored later](seeds-1b-deferral-ends-before-the-barrier.md).

**Why no generator reached it.** `SortRules.mayNeedAllowReorder` predicted refusals from the graph alone, as the planner did.
