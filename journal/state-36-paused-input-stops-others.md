# state-36: a paused input stopped a healthy one at that one's own next edit

An independent test found this regression from the fix of K30. A segment waited for every segment that had closed before it opened, also for that
of a disconnected input which the edit could not affect.

It now waits for the flows in the same change's scope, and for an older backlog only if that has other logic for a node that both pass.

The junction's log also records since when each partition has written state by the same logic (`StreamLogic`), and a segment waits only for barriers up to that revision.
So an edit of later steps or routes, a move of the junction or a new field of the paused input stops nothing. A log owner upstream counts only if both inputs pass it.
A junction with a `window` or `sort` keeps the wider wait, because the lagging input's barrier would emit later records. Its complete windows wait for a paused input in any case.

The rest is open. Records that share state cannot both run ahead of a paused backlog and stay invisible to it without a second version of the state,
and two versions of an arbitrary variable cannot be merged. The wait ends when the input is resumed or its backlog is discarded.

Tests: `BarrierAlignmentTest.continuesAnInputWhoseEditDoesNotAffectTheLaggingOne`, `continuesAnInputAfterEditsThatCannotAffectTheState` and `continuesAnInputThatSharesNoReplicatedRelayWithTheLaggingOne`. `holdsAnInputWhoseEditHasTheLaggingOneInScope` has the rest as an expected failure.
