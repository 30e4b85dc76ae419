# connectors-12: sources of two brokers with one `clientId` were handed to the wrong successor

**Found.** An independent test of the connectors: replacing both ingestors gave unacknowledged readings of one of them new
ids.

**Cause.** The control plane kept one successor per client id or group.

**Fix.** `SourceEndpoint` prefers the successor at the same address, and then the one with the same node id.

**Cost.** It needs feature level 2, since stored commands must replay as before.

**Test.** `SourceEndpointTest`.
