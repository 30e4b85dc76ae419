# sorts7-8: a full ingestor never released the `sort` that its backlog awaited

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** A sink left a sort that held one reading, and the ingestor reached `maxBacklog` during that wait. None of 1,201 acknowledged readings arrived, and the sources got 429 for good.

**Cause.** A full partition appended no heartbeats. Ingest time stood still, so the sort's timeouts never expired.

**Fix.** A request with `releasesHeldRows` gets its heartbeat despite `maxBacklog`. With a `silence` downstream, those are more than three heartbeat intervals apart, so that the period remains an outage. No test covers that spacing.

**Test.** `SortedOrderTest.releasesHeldRecordsWhileTheSinkThatAwaitsThemFillsTheIngestor`.

**Cost.** Entries without records can exceed `maxBacklog`. Idle timeouts then expire while the ingestor is full, instead of when it accepts records again.

**Why no generator reached it.** The stream runs limit only the backlogs of junctions and relays.
