# seeds-1c: while a sort held records for a removed emitter, a pin counted as a move of keys

Seed 5421129 of `rollingStreams` showed it, together with [seeds-1b](seeds-1b-inherited-wait.md). On real processes, 100 of 100 meters were out of order.

**Cause.** `StreamMoves` assumed a move whenever another flow to the sink had lost an ingestor. That stayed true for as long as the flow had a backlog, so every later change upstream added a wait.

**Fix.** It counts only in the change that closes a segment of that flow. Later changes compare their filters and routes, as usual.

**Tests.** `SortedOrderTest.movesNoKeyAtAPinWhileASortHoldsRecordsForARemovedEmitter`. The generator reached it, but the checker excused it; see [D1](D1-deferral-without-a-cycle.md).

**Cost.** None.
