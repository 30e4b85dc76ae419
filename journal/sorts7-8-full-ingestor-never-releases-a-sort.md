# sorts7-8: a full ingestor never released the `sort` that its backlog awaited

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** A sink left a sort that held one reading, and the ingestor reached `maxBacklog` during that wait. None of 1,201 acknowledged readings arrived, and the sources got 429 for good.

**Cause.** A full partition appended no heartbeats. Ingest time stood still, so the sort's timeouts never expired.

**Fix.** A request with `releasesHeldRows` gets its heartbeat despite `maxBacklog`. Several partitions store the full period as an outage, as before. A single partition's outages are the gaps between its entries, so with a `silence` downstream it spaces these heartbeats by more than three of the longest heartbeat interval (`SilenceWatch.maxIntervalNanos`).

**Failed attempt.** Spacing by the shortest interval let a second `silence` with a longer `after` count the full period: 1,001 false alerts.

**Test.** `SortedOrderTest.releasesHeldRecordsWhileTheSinkThatAwaitsThemFillsTheIngestor`, and `FullIngestorTest`, which also covers `silence`.

**Cost.** Entries without records can exceed `maxBacklog`. Idle timeouts then expire while the ingestor is full, instead of when it accepts records again. With one partition and a `silence`, the release can be late by three intervals (3 s to 3 min), and the rest of the full period after the last such heartbeat counts as available if it is no longer than three intervals.

**Why no generator reached it.** The stream runs limit only the backlogs of junctions and relays.
