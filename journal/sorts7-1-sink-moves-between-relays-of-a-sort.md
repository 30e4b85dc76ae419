# sorts7-1: a sink that moved between the keyed relays of one `sort` was unsorted

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** After `sort -> emitter` became `sort -> keyed relay -> emitter`, or a similar edit without `allowReorder`, all 100 meters arrived as minutes 1, 2, 5, 3, 4, 6.

**Cause.** The sink changes its stream, so its new segment waits for the held records. `SortInterruptions` saw the same sort before the same sink, and so no departure.

**Fix.** A departure and an arrival have the streams that the sink leaves and joins, also those of a backlog. Within one sort, they conflict if those differ.

**Test.** `SortedOrderTest.refusesToMoveASinkToAnotherStreamOfItsSort` and `refusesToAddASinkToARelayOfItsFormerSortUntilItsBacklogHasRetired`.

**Cost.** Those edits need `allowReorder`. Two streams to one sink have no common order of event time, so holding cannot keep it.

**Why no generator reached it.** Not established. No simulation has reported the edit.
