# sorts10-2: the idle check missed the held records of a former ingestor

**Found by** an independent test of the fix of [seeds-1b](seeds-1b-and-repair-22-refusals-of-harmless-changes.md), of which it is a regression.

**Symptom.** One change deleted an ingestor whose records a sort held. The next drained the sort without `allowReorder`, because the remaining ingestor was unused. Every meter arrived as minutes 1, 2, 5, 3, 4, 6.

**Cause.** The check asked only the ingestors that were still connected.

**Fix.** Idle ingestors excuse no drain while an unretired segment of the sort's stream has an ingestor that has left it (`FormerIngestors`).

**Test.** `SortedOrderTest.refusesADrainUntilTheRecordsOfAFormerIngestorHaveLeft`, with a disconnected, a deleted and a recreated ingestor.

**Cost.** Such a drain is also refused while only a sink's backlog keeps the disconnection from retiring.

**Why no generator reached it.** It needs a sort whose remaining ingestors have all been idle, directly after a disconnection.
