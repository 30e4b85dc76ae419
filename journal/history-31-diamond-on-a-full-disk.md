# history-31: two junctions with a common consumer waited for each other on a full disk

Found by an independent test of recorded histories.

**Symptom.** After a backlog had filled `diskBudgetMiB`, 880 of 30,180 outputs arrived, and then none.

**Cause.** Each junction was ahead on another ingestor, and the emitter needs both. So neither log could release, and a log
that cannot release could not use the reserve for the lagging ingestor.

**Fix.** A partition may use the reserve while it lags, in ingest time, the one whose backlog prevents the release. Letting
every partition without a backlog continue was rejected: a stalled sink could then fill the whole disk.

**Cost.** The log can exceed its share by the outputs of that lag.

**Test.** `DegradedDiskTest.continuesTwoJunctionsThatAreAheadOnDifferentIngestors`.
