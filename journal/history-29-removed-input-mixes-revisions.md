# history-29: the backlog of a removed input joined a window of a later revision

An independent test of recorded histories found it. The removed input was outside the later change's scope, so it got the newest epoch.
The [alignment of barriers](K30-state-and-windows-across-a-change.md) waits for every segment that has closed earlier, in scope or not.

Test: `StateChangeTest.mixesNoRevisionsInAWindowWhoseInputsChangeDuringALag`.

**Cost.** The wait of the [alignment of barriers](K30-state-and-windows-across-a-change.md) for a lagging input.
