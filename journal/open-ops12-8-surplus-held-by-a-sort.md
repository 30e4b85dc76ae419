# ops12-8: a replay misses the surplus of records that a `sort` held through a revert

An independent test of replays loosened a filter behind a `sort` in the same junction, and reverted it while the sort held 10 records. They passed the bad filter, and the replay had `surplusOutputs: 0` and `exact: true`.
With the filter in the next junction, all are counted.

The former evaluation seems to lose the held rows in `DeliveredIntervals.passChange`: they never reach `DeliveredOutputs.evaluateHeldRows`. Reading that code and `ScratchJunctions.replaceFlows` did not locate the cause, and no fix was attempted.

Expected failure: `ReplayOutputsTest.countsASurplusRecordThatASortHeldThroughTheRevert`.
