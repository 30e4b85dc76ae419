# operator-110: a replay gave equal outputs second ids

An independent test of the fix for operator-103 found this regression: with a successor emitter whose inputs were reordered, split
by ingestor or behind a relay, and with an emitter of two ingestors that returned to its sink.

**Cause.** `EarlierIds.hasInputs` compared a definition's whole, ordered `inputs` with those of one ingestor's flow.

**Fix.** It compares the sets of edges that the ingestor reaches, also with relays replaced by their inputs.
For another emitter it ignores routes, which select outputs and do not change them.

**Cost.** No format changes. Another junction still counts as other inputs, even if the outputs are equal.

**Tests.** `RepairDestinationTest.replaysWithThePlainIdsOfAPredecessorWithEquivalentInputs`, `replaysWithTheIdsOfAPredecessorWithOtherRoutes`
and `replaysWithThePlainIdsOfAReturnedEmitterOfTwoIngestors`.
