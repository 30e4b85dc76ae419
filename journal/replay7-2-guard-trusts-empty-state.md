# replay7-2: a guard passed a change that failed on every live record

An independent test of the [J27 fix](J27-guard-misses-live-failures.md) found it. The earlier expression failed only on a key's first record, and the edited one on all. Each key sent once during the guard, which passed.

**Cause.** On empty temporary state each record is its key's first, so both versions failed, and that counted as an earlier failure.

**Fix.** `LetterEvaluator` evaluates the live letter, which has the values of the live state, so this change is reverted. Where the letter is not the input of both versions, a failure of both counts as an earlier one only if they have the same steps from the first `state` or `resample` up to the failing step (`FailureMatcher`). Comparing the errors would not do: both are `division by zero` at the same step.

**Test.** `GuardTest.distrustsAFailureOfBothVersionsOnEmptyState`.

**Cost.** A harmless edit of such steps ends as `failed` if records fail behind it during the guard.

**Remains.** An edit upstream of all state that turns every record into such a failure is still compared on temporary state.

**Why no generator reached it.** No step of `GuardRun` fails on a value from state. That gap remains.
