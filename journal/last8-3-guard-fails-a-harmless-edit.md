# last8-3: the guard of a harmless edit behind state failed

**Found by** an independent test of the guards.

**Symptom.** The edit of an unrelated constant ended its guard as `failed`, because a later junction had dead letters.

**Cause.** Every step between a `state` and the failing step counted as a possible cause.

**Fix.** Only [the steps that decide the failure](J27-state-dependencies.md) count.

**Test.** `GuardTest.passesAnEditOfAFieldThatAFailureBehindStateDoesNotRead`.
