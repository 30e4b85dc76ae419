# operator-85, operator-86 and operator-88: faults in the API's refusal of an alias

An independent test of the control plane found them in the [second fix of K9](K9-another-address.md), before its release.

| Id | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| operator-85 | A change got 409, and its delayed first attempt committed later | The answering server refused it and recorded nothing | The leader records the refusal | `OrderConflictTest.givesEachAttemptTheOutcomeOfTheFirst` |
| operator-86 | During an upgrade, the command of 0.2.0 could not revert a mistyped `https:` | The checks applied at level 1, and to two schemes on one port | They apply from level 2. One port speaks one scheme, so such a backlog arrives only through a redirect, which checks its order | `FirstLevelRedirectTest.refusesNoMoveToAnAlias`, `SinkAddressTest` |
| operator-88 | With `redirectBacklog`, the successor of a deleted emitter overtook its backlog | The flag skipped the check, but moves no deleted emitter | It exempts only the emitters that the change moves | `OrderConflictTest.acceptsARedirectOnlyIfItMovesTheLaggingEmitter` |

Cost: before `finalize-upgrade`, only `apply` and the console refuse such changes.
