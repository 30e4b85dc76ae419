# repair-14: a second replay gave second ids to the windows of the first

An independent test of the repair commands replayed under a fix that was still too strict, and then under the right one. The sum was 1,050 instead of 550.

Cause: A window without a live counterpart takes the id of its first record, which depends on the filter.

Fix: The history stores each replay through state, and `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses windows that one has delivered under other steps. It stays a refusal.

Test: `ReplayHistoryTest.refusesASecondReplayOfWindowsUnderOtherSteps`.

Cost: The second repair needs `--allow-partial`.

Generator: `ReplayRun` now repeats replays, but only under the same steps.
