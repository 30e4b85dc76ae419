# storage-5: a gap in one Raft log stopped the control plane

Found by an independent test of storage and membership.

**Symptom.** A control server with a corrupt segment was `up` and applied nothing. Once it was elected, every call got 503.

**Cause.** The segment seemed to end before the snapshot and was deleted. Ratis accepted the later segments, and waited
for the missing entry for ever.

**Fix.** Before it changes a file, `RaftRepair` checks that the newest valid snapshot and the segments have no gap. With a
gap, the member sets its state aside and fetches it; a sole member stops and names the segment.

**Cost.** None beyond that of storage-1.

**Test.** `RatisConsensusTest.fetchesTheStateWhenTheLogHasAGap`.
