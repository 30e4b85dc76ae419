# replay7-4: a guard passed new failures of records on which another branch failed

An independent test of the [J27 fix](J27-guard-misses-live-failures.md) found it. Billing lost 10% of its records, on which a dashboard's junction already failed, and the guard passed.

**Cause.** A failure was identified by its source record alone.

**Fix.** `FailureMatcher` has the one rule for samples, letters and records from the log: a failure is an earlier one if the record failed at the same junction, or if the failure has moved and withholds the record from the same emitters.

**Tests.** `GuardTest.distinguishesTheFailuresOfTwoBranches` and `passesAFailureThatMovesAlongItsPath`.

**Cost.** A failure that moves upstream to a junction with more emitters ends the guard as `failed`, even if routes kept the record from those.

**Why no generator reached it.** `GuardRun` had one branch. Every second seed now has another that fails.
