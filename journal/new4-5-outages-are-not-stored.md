# new4-5: a lagging `silence` lost its backlog's alerts when a partition moved

An independent test of release 0.4.0's new steps found it: a paused junction emitted 0 of 16 alerts.

**Cause.** The junction asked for how long all partitions had been available when it processed an entry. A primary knew only the period since it had started or had last been full, so all of an earlier backlog counted as an outage.

**Fix.** Each partition asks the others twice in a heartbeat interval, and stores the outages and the time up to which it knows them in its replicated state (`OutageRecorder`). The junction reads that list.
Its timing can only delay an alert. A backlog waits for the list, because a repartitioning in it would otherwise restart the timers of keys that were already silent.

**Also fixed.** An instance that reads several partitions now defers a due key to that key's partition, as a window does. It had waited until that partition's own sweep met the key.

**Tests.** `SilenceTimingTest.emitsTheAlertsOfABacklogAfterTheIngestorHasMoved`, and `emitsTheSameAlertsAfterAPauseWithSparseRecords` with a restart, a full partition and a repartitioning.
`doesNotCountAnOutageRightAfterARepartitioning` had relied on losing the 2 s before its outage, and now expects them to count. No generator pauses a `silence`.

**Cost.** With several partitions, each appends two small state updates in an interval. Beyond 256 outages, the time between the closest two counts as one.
