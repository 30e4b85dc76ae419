# A stateful junction stopped for good after an ingestor had left its `sort`

**Found by** a scripted simulation, written after seed 65 of `swappedStreams` had shown the same cycle at a keyed relay.

**Symptom.** An ingestor left a sort that held its record, was connected to the junction behind it, and that junction got a filter. Nothing was delivered any more.

**Cause.** The direct input waited for the held record. That followed the sort's next segment, which waited until the direct input had passed the barrier.

**Fix.** A segment that held rows follow does not wait for an input that has pending predecessors (`BarrierAlignment`). Its stateful steps are unchanged, or the sort would have been drained.

**Test.** `SortedOrderTest.deliversAnIngestorThatLeavesASortAndLaterBypassesIt`.

**Why no generator reached it.** It needs three particular changes while one record is held.
