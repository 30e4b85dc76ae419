# repair-25: a guard vanishes when its change leaves the history

An independent test of the repairs filled the history during a watch. The bad filter stayed, and no outcome was stored.

**Cause.** Eviction ignored guards.

**Fix.** Eviction stops at a guarded change while it is watched, and until an hour after its duration. At three times the history's limits the guard
ends as `failed`, and at four times its change expires.

**Test.** `ChangeHistoryTest.keepsAGuardedChangeAndEndsItsGuardBeforeItExpires`.

**Cost.** The history can grow to 40,000 changes or 256 MiB.

**Why no generator reached it.** No random run had a guard or a full history.
