# connectors-61: a replay erased another program's PostgreSQL column

**Found by** an independent test of the fix of connectors-49.

**How it showed.** A field was added and removed again. A replay of older records set its column to null.

**Cause.** The sink knew only the revision at which a field ended.

**Fix.** It stores every range of revisions that had the field, and the revision at which the emitter got its destination.

**Cost.** A change that adds a field also reconnects the sink. Where the history is unknown, the column keeps its value
([connectors-49](connectors-49-stale-column.md)).

**Test.** `ConnectorScopeTest.retainsTheFieldsThatAPostgresEmitterHasLost` and
`PostgresSinkTest.resetsOnlyTheColumnsThatTheEmitterHasLostSinceTheRecordsRevision`.
