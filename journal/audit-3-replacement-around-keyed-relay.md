# audit-3: a replacing ingestor overtakes the backlog if only one of the two passes a keyed relay

An independent test of the core replaced `south` by `south2` on another path to a stalled sink, while the relay stayed in use. Up to 51,000 of 61,000
readings were out of order.

**Cause.** `PredecessorFinder` applied the rule for replacements to flows that end and start. The flow of the relay did neither.

**Fix.** `IngestorDepartures` applies one rule to the ingestors that leave and join a flow, whatever stream it reads. If the history no longer reaches
back to a departure, the new flow waits.

**Test.** `IngestorReplacementTest.deliversTheBacklogOfAReplacedIngestorFirst`. With one emitter for both paths it passed without the fix, because a
simulated connection is ordered.

**Cost.** A stream that such an ingestor joins waits as a whole; see audit-6.

**Why no generator reached it.** The stream runs replaced an ingestor only under its own id.
`RandomIngestorEditsTest` now reroutes, renames and replaces one, and respells the sink; 3 of its 10 seeds fail in 0.4.0.
