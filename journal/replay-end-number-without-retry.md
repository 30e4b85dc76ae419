# A replay failed while a partition changed its primary

Default seed 22 of the simulator's `replays` run failed a replay without state: "it does not serve logId".

Cause: The read of the range's last record number had no retries, unlike every other read of a replay.

Fix: `RangeReader.readEndNumber` repeats it for 30 s with the current replicas.

Test: `ClusterSimulationTest.repairsBadChangesExactlyThroughFaults`. It costs nothing.
