# io7-8, io7-1: a replay misjudged which emitters had written its table

An independent test of the sinks added and removed a second emitter of a table, and a replay of the first then counted 80 false failures. A review found the opposite case:
after the next edit, or beside an emitter of release 0.4.0, a replay replaced the later row of another emitter.

Cause: The sink's stored definition told whether the table was shared at the emitter's last edit. A replay needs to know whether it was shared for the records of its range.

Fix: `UpsertTable` asks the graph and the history whether another emitter of the table has had one of the replay's ingestors since the start of the range. Only if none has does a delivery carry end numbers, and then the sink ignores `unsharedFields`.

Tests: `PostgresReplayTest.countsNoFailureAfterAnEmitterOfAnotherIngestorIsRemoved` and `keepsTheLaterRowOfARemovedEmitter`.

Cost: Each part of a replay under `upsertKey` reads the list of nodes, and the changes since its start.

Generator: The simulator has no PostgreSQL sink.
