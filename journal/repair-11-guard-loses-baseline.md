# repair-11: a guard reverts a harmless change after a failover

An independent test of the repairs killed the primary of an emitter whose sink rejects a constant 30%. The guard reverted, with "0 of 0 before the
change".

**Cause.** The baseline came from task counters, which end with a generation, and an empty one counted as a share of 0.

**Fix.** The leader commits each baseline in the guard. A revert also needs a share above an upper confidence bound of the baseline, so an empty or
tiny one ends the guard as `failed`. Only a sink that the change added starts from 0.

**Test.** `GuardTest.keepsTheBaselineOfRejectionsThroughAFailover`.

**Cost.** One consensus entry whenever a baseline doubles. An emitter's status always lists up to eight revisions.

**Why no generator reached it.** No random run had a guard.
