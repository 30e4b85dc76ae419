# replay10-7: a replay behind a window with several instances was always refused

An independent test of the replay fixes reverted a bad price behind a window with four partitions. The replay was refused, and 40 rows kept the bad price.

Cause: Each part of a replay rebuilds only some instances, but `KeptWindowCheck` compared its open windows with the sum of all instances' reports.

Fix: A part reads only the reports of the logs that it rebuilds.

Test: `ReplayOutputsTest.correctsWindowsThatSeveralInstancesKeptOpen`.

Cost: None.

Generator: No test edited the steps behind a window whose open windows were in several parts.
