# repair-2: the warm-up applied a forward fix to all earlier records

An independent test of the repair commands corrected a mistyped price to a new one. The replay repriced the records before its range, and installed 20,040 instead of 10,040.

Cause: The warm-up ran the current steps, which equal the former ones only after a revert.

Fix: `HistoryCheck` compares the steps before each state in every period with the current ones. Where they differ, the plan names the revision whose steps count, and `FormerFlows` evaluates the warm-up under it. After a replay of a period, that replay's steps count. Refusing every earlier edit was rejected: nearly every pipeline has one.

Test: `ReplayHistoryTest.keepsThePriceOfEarlierRecordsThroughTwoForwardFixes`, `keepsThePriceOfRecordsBeforeAStartTime`, `keepsThePriceOfEarlierRecordsInAKeptWindow`.

Cost: An earlier bad change that was never replayed now stays in the rebuilt state, as it is in the live one. Former steps with another state layout, or before a `resample` without `correctFor`, are refused.

Generator: `ReplayRun` had only a bad change and its revert. A third of its fixes are now forward fixes.
