# history-25: connecting a second ingestor changes the windows of the earlier backlog

An independent test of recorded histories found it. A window waits for every ingestor that the junction has now, also in a backlog from before that
ingestor was connected. Records that would have been late then join their windows. None is lost or counted twice.

The junction's log now records the ingest time at which each partition was connected, and earlier records of other ingestors do not wait for it. A paused junction
passes a new flow's first barrier to learn that time.

It is open for a key that the new ingestor has already sent, or while that ingestor's barrier has not arrived. Ignoring it then would make its records late
whenever the two clocks differ, and holding it back until the backlog has passed would stall it.

Test: `WindowCompletenessTest.keepsTheOutputsOfABacklogWhenAnotherIngestorIsConnected`, whose last case is an expected failure.
