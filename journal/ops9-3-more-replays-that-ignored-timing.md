# ops9-3 to ops9-6: exact replays that ignored the timing of a live junction

An independent test of the operator's tools found each on real processes, with `exact: true`. The tests are in `ReplayHistoryTest`.

| Id | Symptom and cause | Fix | Test |
| --- | --- | --- | --- |
| ops9-3 | A complete window waited through the bad change, and kept the bad price. The replay emitted it before its range | That of [replay7-10](replay7-10-window-waits-through-an-edit.md): it leaves in the range | `correctsAWindowThatWaitedUntilTheBadChange` |
| ops9-4 | A replay of any other pipeline made the warm-up ignore the logged heartbeats | Only a replay of the path counts, from its first record on | `repricesAWindowThatBecameIdleWhileItsJunctionWasPaused` |
| ops9-5 | A live `sort` that waited for another input accepted a record, which the replay failed | `SortOrderCheck` refuses the replay, because no log stores the lag | `refusesARecordThatIsTooOldForASortThatWaitedForAnotherInput` |
| ops9-6 | Behind a window, a `deduplicate` without the key passed another row, because a sweep has no order of keys | `DuplicateOrderCheck` refuses the replay | `refusesDuplicatesAmongTheWindowsOfASplit` |

Cost: Those two refusals. That of ops9-5 also applies if the live sort failed the record too.

Generator: `ReplayGraph` has one pipeline, no record that is too old, and no unkeyed `deduplicate` behind a window. Those gaps are open.
