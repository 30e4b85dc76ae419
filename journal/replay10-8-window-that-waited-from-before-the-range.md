# replay10-8: a replay from before the bad change left a waiting window wrong

An independent test of the replay fixes started a replay one revision early. A window that had waited for another input kept the bad price, with `exact: true`.

Cause: `KeptWindowCheck` held windows only for a barrier up to the start of the range, so this one left in the warm-up.

Fix: The warm-up holds the windows that still waited at the next edit of their later steps, also if that is in the range. If a failover has lost that report and a window leaves in the warm-up, nothing shows which steps it passed, so the replay is refused. A start at the last split is exact.

Tests: `ReplayHistoryTest.correctsAWindowThatWaitedFromBeforeTheRange`, and `ReplayTimingTest.correctsAWindowThatWaitedFromBeforeTheRangeWithoutAReport`, which also is the expected failure for the refusal.

Cost: Windows of other instances that left shortly before the range can be delivered again.

Generator: The generators start each replay at the bad revision.
