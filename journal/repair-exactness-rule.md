# A replay is exact only on positive evidence

Thirteen kinds of replay delivered wrong rows with `exact: true`, because a replay was exact unless some check objected.

`ExactnessCheck.checkReplay` now decides before the start. `PathHistory` lists every period of the path and every repair, and `HistoryCheck` must account for each: the replay
repeats it, or it can no longer affect the state at the range's start (`WarmUpReach`). History that has expired or was not recorded is a gap. What depends on the values of records
is decided by a pass that has no effect.

It replaced the note about earlier edits, the search for departed ingestors in `StateHistory`, the check for former windows in `FormerGraphs`, and five places that made a replay inexact after its deliveries.

Repairs are stored with the change under whose revision they ran, so they expire with it, and an absent list marks a change of an earlier release.

`ReplayRun` again fills disks, has faults until its end, resumes only documented errors, and waits 60 s for the sink without stepping the clocks by 8 days. After an eviction that a replay names,
it checks only the replayed outputs. It compares `partial` for kept windows.
