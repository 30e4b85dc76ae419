# ops11-10: an InfluxDB replay that was unfinished at the upgrade overwrote later corrections

An independent test of the operator's tools upgraded from 0.4.0 during a replay with `--before-revision`. All 100 points returned to their older values, with `exact: true`.

Cause: The cursor that 0.4.0 stored has no range of later corrections.

Fix: Such a part starts the whole replay again, which also restores the corrections that 0.4.0 has overwritten. A replay whose state 0.4.0 has installed now ends with `exact: false`, as others through state do; that has no test.

Test: `ReplayLeaseTest.keepsALaterInfluxCorrectionInAReplayThatWasStoredWithoutAVerification`.

Cost: Each unfinished part delivers the whole range, and counts its records again.
