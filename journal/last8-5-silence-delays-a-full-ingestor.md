# last8-5 and the rest of sorts7-8: a `silence` delayed the release of a `sort` behind a full ingestor

**Found by** an independent test of the fix of [sorts7-8](sorts7-8-full-ingestor-never-releases-a-sort.md).

**Symptom.** With one partition and a `silence` of 10 minutes, a sink that left a sort with `maxHoldTime: 15s` stopped the pipeline for 180 s. Up to three heartbeat intervals of the full period could also count as silence.

**Cause.** A single partition's outages were only the gaps between its entries. So it spaced the heartbeats that release held rows by three intervals, to keep each gap an outage.

**Fix.** The first heartbeat at a full backlog stores the start of an outage, and the next ordinary entry ends it. Heartbeats are no longer spaced. A `silence` reads the outages of a single partition as it does those of several, and raises no alert for an unfinished one.

**Test.** `FullIngestorTest.releasesTheHeldRecordsInTimeBesideALongSilence`. `countsNoPartOfTheFullPeriodOfASinglePartition` checks the alerts, also through a restart.

**Cost.** One stored field. An alert behind a single partition waits for one reading of the outages, and so can be one heartbeat later.

**Why no generator reached it.** No run combines `silence`, a `sort` and a small `maxBacklog` of an ingestor.
