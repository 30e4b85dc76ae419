# held-7: a paused `silence` lost alerts

An independent test of the stateful steps found it. A meter was out for three times `after` while the junction was paused, and 0 of 2 alerts arrived.

**Cause.** A gap between a partition's entries counts as an outage of the ingestor, but only the running junction requested heartbeats. So during a pause or a lag, every gap between records was an outage.

**Fix.** A partition that has a `silence` downstream appends heartbeats by itself (`OutageRecorder`). Its slice has the interval, so this also starts for a graph from an earlier release.

**Test.** `SilenceTimingTest.emitsTheSameAlertsAfterAPauseWithSparseRecords`. The `outages` run checks for false alerts only: its meters all send until the end, and it pauses nothing.

**Cost.** An idle partition appends two heartbeats in each interval, also while the junction has no keys. A backlog that release 0.4.0 has stored still has its gaps.
