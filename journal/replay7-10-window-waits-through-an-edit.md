# replay7-10, ops9-2, replay7-6: the warm-up gave a window the steps from before an edit through which it had waited

An independent test of replays ran random pipelines with a keyed relay, a kept `window`, a price and a total. A replay ended with `exact: true` and the total 469 instead of 535.
A test of the operator's tools got wrong totals from each edit of a price under load, behind a window of two ingestors.

Cause: A complete window waits for its slowest partition, and an idle one for a heartbeat. The warm-up has no such delay, so it emitted a window before an edit of the price, and the live junction after it.
This was the fifth bug in which the warm-up guessed that moment from the ingestors' logs.

The rule: At each barrier that edits the steps between a window and a state, or resets that state, the replay must hold the same windows as the live junction did.

Fix: Each log of a window reports the number of its open windows at a barrier that keeps them, and the earliest time that one awaits. `KeptWindowCheck` stops the window's progress before that time, emits every window that can have left, and refuses the replay
unless the numbers are equal. That also covers a junction with several instances, and barriers after an earlier replay. A window near its idle timeout that had left no longer refuses a replay.
At the first change of the range, a window that left too early would stay uncorrected, so the replay must hold at least as many.

Failed attempt: Equal numbers before the sweep prove nothing, because each batch also sweeps other keys.

Tests: `ReplayHistoryTest.repricesAWindowThatWaitedThroughAnEditOfItsPrice`, `correctsAWindowThatWaitedUntilTheBadChange`, `keepsThePriceOfAPausedWindowWithSeveralInstances`.

Cost: One report for each log of a window in a change, up to 1,024, in the entry that stores the change's progress. A replay is refused if the numbers differ, as when two instances had another progress, and so is one whose report a failover has lost.

Not proven: If a failover has lost the awaited time, then at the first change of the range a window that left early and another that is about to become idle cancel out in the number.

Generator: `ReplayGraph` edits no step between a kept window and a state within the lag of a partition. That gap is open.
