# Each warm-up row passes its whole former version

replay5-2 to replay5-6 were bugs of one mechanism: the warm-up chose former steps by log entry, and by a hash of a part of each junction.

The rule: each row before the range passes the whole version of the path that the state got it with, with that version's expiry and names. What the history cannot prove is refused before any effect.

| Class | Part of the rule |
| --- | --- |
| `WarmUpLogicPlanner` | Selects the version of each record, also where an earlier replay covered a part of a period, and for periods without records |
| `FormerFlowPlanner` | Plans a version on the current tables. With a `window` or `sort` it reaches the emitter |
| `WarmUpEvaluator` | Selects the version of each released row, emits idle windows before an edit, and finalizes expiry at barriers |
| `StateRenames` | Gives former definitions the current state names |
| `StateHistory` | Follows all state on which older state depends |

It replaced `SortedRowCheck`, the comparison of the steps behind a window, and the refusals for a `resample`, a removed variable, an edited window and a replay that started at a time.

Reading the code showed two more cases. Only the last reset of a junction was repeated although a later state was older (`ReplayHistoryTest.repeatsEachResetOfAJunctionBeforeAnOlderState`),
and a sorted record from before the range was delivered with the current steps behind the last state (`correctsTheTotalOfASortedRecordFromBeforeTheRange`).

`ReplayRun` skipped the final values after an eviction. Such a seed now runs a second time without full disks, so every seed checks them.
