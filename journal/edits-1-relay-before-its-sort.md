# edits-1: a replicated relay that moved from behind a sort to before it stopped for good

An independent test of everyday edits found it: 1,600 of 2,000 readings stayed on disk, through a revert and a restart.

**Cause.** The relay's flow from the ingestor had its flow from the sort as a predecessor. That one ends when the held records have left,
and the sort now got its ingest time from the relay.

**Fix.** A replicated relay waits for no predecessor (`SegmentReader`). Its log keeps the streams apart, and each sink and stateful junction
behind it has its own predecessors, so the wait ordered nothing. The task decides this, so a wait that 0.4.0 has stored ends too.

A drain in the planner was rejected on paper: it unsorts the sort's output, and frees no cluster that has already stopped.

**Tests.** `SwappedRelayTest`, and the run `swappedStreams`. No generator reached it, because a node of `StreamGraph` read only lower indexes.
With swaps, reversed edges and reordered inputs, 14 of the first 200 seeds stopped in the old code.

**Cost.** While a consumer waits for its predecessors, the new records wait in the relay's log instead of the ingestor's.
