# state-36: a paused input stopped a healthy one at that one's own next edit

An independent test found this regression from the fix of K30. A segment waited for every segment that had closed before it opened, also for that
of a disconnected input which the edit could not affect.

It now waits for the flows in the same change's scope, and for an older backlog only if that has other logic for a node that both pass.

The junction's log also records since when each partition has written state by the same logic (`StreamLogic`), and a segment waits only for barriers up to that revision.
So an edit of later steps or routes, a move of the junction or a new field of the paused input stops nothing. A log owner upstream counts only if both inputs pass it.
A junction with a `window` or `sort` keeps the wider wait, because the lagging input's barrier would emit later records. Its complete windows wait for a paused input in any case.

## Keys that the backlog lacks

A [review of the limits](limits-refutation.md) showed that the remaining wait was needless for most keys: a lane waited for the whole backlog, although state is per key.

**Fix.** The junction scans each awaited backlog for its keys (`BacklogKeys`, `KeyScan`). A lane whose gate is closed passes its steps up to the first with one of those keys.
The scan reads the log in which the stream starts, so it also covers a backlog that waits at a stateful junction upstream. It starts at once for a paused lane, and otherwise after 1 s.

**What must wait.** Records that share state cannot both run ahead of a backlog and stay invisible to it without a second version of the state, and two versions of an arbitrary variable cannot be merged.
The later records of their partition wait behind them, because a log has one position for each partition. A `deduplicate` without the key shares its state among all keys, and the stream of a `window` or `sort` has one barrier.
A dry run therefore warns of each paused junction before a stateful one or a keyed relay in scope (`PausedInputs`).

**Cost.** A second read of the backlog, and up to 500,000 key hashes on a server. Beyond those, or if the log has released a part of the backlog, the lane waits as before.

**Why no generator reached it.** The simulated runs check results, and no delay inside the scope of a change.

Tests: `BarrierAlignmentTest.continuesAnInputWhoseEditDoesNotAffectTheLaggingOne`, `continuesAnInputAfterEditsThatCannotAffectTheState` and `continuesAnInputThatSharesNoReplicatedRelayWithTheLaggingOne`. `PausedInputTest` covers the scan.
