# simulator-24: gated lanes kept the feed budget after a failover

Found by the random simulator (seed 200689 of commit 6fc5f897). An emitter with the backlogs of many replaced ingestors read a few large entries every 2 s, and six changes did not retire within 90 s.

**Cause.** A lane that waits for its predecessors gives up its loan once its change is active ([operator-58](operator-58-gated-lanes-hold-loans.md)), which it learned only from its input log.
After a failover, that log has no lane for an ended flow, and reports no active revision. The gated lanes then borrowed again after each idle timeout, ahead of the lane that they awaited.

**Fix.** The lane also takes the activation from its slice, as its gate does. With that applied during the stall, the seed passes.

**Cost.** None.

**Test.** `ClosedGateTest.deliversLargeEntriesOfReplacedIngestorsAfterAFailoverOfTheirRelay`.
