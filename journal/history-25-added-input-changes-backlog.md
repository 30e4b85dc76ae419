# history-25: connecting a second ingestor changes the windows of the earlier backlog

An independent test of recorded histories found it. A window waits for every ingestor that the junction has now, also in a backlog from before that
ingestor was connected. Records that would have been late then join their windows. None is lost or counted twice.

It is open, and no fix was attempted. The backlog's flow is outside the scope and gets no barrier, and the junction's log does not record when another flow began.

Test: `WindowCompletenessTest.keepsTheOutputsOfABacklogWhenAnotherIngestorIsConnected`, as an expected failure.
