# ops9-7: a replay through state that was unfinished at the upgrade hung for good

An independent test of the operator's tools upgraded a cluster of 0.4.0 during `replay --rebuild-state`. It stayed `running` at 40 of 200 outputs.

Cause: A part of 0.4.0 has no `verification`, so its runner neither verified it nor counted it as verified, and waited.

Fix: Such a part delivers its range again from the start. The replay ends with `exact: false` and a note, because release 0.4.0 has not checked its history.

Test: `ReplayLeaseTest.finishesAReplayThatWasStoredWithoutAVerification`.

Cost: Repeated deliveries, which also count twice in `outputs`.

Generator: No stored directory has a running replay through state.
