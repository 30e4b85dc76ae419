# core5-2 and core5-4: re-keying the input of a sort reordered a meter's readings

An independent test of the core found both. A change added or removed a keyed relay before a sort. Behind a slow sink, up to 2,542 of 7,000 readings were overtaken.
With a second input the sort did not drain, and all 100 meters were unsorted at a healthy sink.

**Cause.** The sort kept its stream, but the meter now left through another partition of it, whose lane is independent. Its held records stayed under the former key.

**Fix.** A sort gets a new node key when the key of any of its ingestors changes, as for another partition count (`Repartitioning`). It drains, and its consumers wait until the old stream has ended.

**Tests.** `WindowEffectsTest.startsANewStreamWhenOneIngestorOfASortGetsAnotherKey`. The keyed relays of `shuffledStreams` keep the key, and `rekey` never removes its relay; that gap remains.

**Cost.** The sink waits for its backlog from the old stream, and that backlog cannot be reprocessed.
