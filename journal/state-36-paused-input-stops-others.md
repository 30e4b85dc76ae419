# state-36: a paused input stopped a healthy one at that one's own next edit

An independent test found this regression from the fix of K30. A segment waited for every segment that had closed before it opened, also for that
of a disconnected input which the edit could not affect.

It now waits for the flows in the same change's scope, and for an older backlog only if that has other logic for a node that both pass. Two cases keep the
wider wait. The lagging input's barrier would emit a window with later records, and a task does not know the nodes upstream of its input logs.

The rest is open. Records that share state cannot both run ahead of a paused backlog and stay invisible to it without a second version of the state,
and two versions of an arbitrary variable cannot be merged. The wait ends when the input is resumed or its backlog is discarded.

Tests: `BarrierAlignmentTest.continuesAnInputWhoseEditDoesNotAffectTheLaggingOne`. `holdsAnInputWhoseEditHasTheLaggingOneInScope` has the rest as an expected failure.
