# history-25: connecting a second ingestor changes the windows of the earlier backlog

An independent test of recorded histories found it. A window waits for every ingestor that the junction has now, also in a backlog from before that
ingestor was connected. Records that would have been late then join their windows. None is lost or counted twice.

The junction's log now records the ingest time at which each partition was connected, and earlier records of other ingestors do not wait for it. A paused junction
passes a new flow's first barrier to learn that time.

Two cases remained after that. A key that the new ingestor had already sent still waited for it, so `FlushAlignment` now holds a new partition until the others have been
read up to its connection. While its barrier lags behind another log owner, the time of the commit, which the slice now carries, stands in for that of the barrier.

Cost: the new ingestor's records stay in its log while another input lags. Its windows waited for that input before too, so only its `late` outputs are delayed.

Tests: `WindowCompletenessTest.keepsTheOutputsOfABacklogWhenAnotherIngestorIsConnected` and `keepsTheOutputsOfABacklogWhileTheBarrierOfANewInputLags`.
