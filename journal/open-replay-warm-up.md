# replay5-3 to replay5-6: the warm-up of a replay differs from what the state got

An independent test of the fixes of replays found these. Each ends with `exact: true`. `ReplayHistoryTest` and `testing/known-bugs/run.py replay5-5` show them. The causes are from reading the code.

| Id | Trigger | Cause |
| --- | --- | --- |
| replay5-3 | A split or `idleTimeout` emitted a window before the range | Rows that a boundary releases pass the current steps |
| replay5-4 | A record failed behind the state step | `hashStateLogic` ends at the last stateful step, but later steps decide whether an update is kept |
| replay5-5 | `expireAfter` was raised | The temporary state does not apply the former expiry at that change |
| replay5-6 | A state variable was renamed after the range | A predecessor is searched only under the current name |

The [rule](repair-exactness-rule.md) is right, but `FormerFlows` applies it by entry and by a hash of a part of the junction. It must apply to each row, with the junction's whole former version.
`ReplayGraph` edits only upstream of all state, so no generator reaches these.
