# J27: a guard passed although the live flow had new failures

A review of the manual found that a guard samples at most 5,000 records twice a second, so a rare failure left it `passed`. [An earlier fix](J27-guard-verdict-without-evidence.md) covered guards without any record.

**Cause.** The guard never looked at the live flow.

**Fix.** `LiveFailureCheck` accounts for every dead letter of the nodes in scope. If no sample had that failure, `RecordFinder` reads the record from the log, and both versions evaluate it.
A failure that only the change has reverts it, one that both have is ignored, and any other ends the guard as `failed`. `JunctionProgress` lets the guard pass only after the junctions have
processed the duration's records. Conversely, a failure on temporary state counts only if the live junction has it too; it had caused false reverts.

**Tests.** `GuardTest.accountsForLiveFailuresThatNoSampleHas`, `waitsForTheFailuresOfALaggingJunction`, `ignoresAFailureThatOnlyTemporaryStateHas`, and `GuardRun`.

**Cost.** Up to 32 reads of dead letters for each sample, and a binary search in the log for each failure. A guard passes at least 0.5 s later. It ends as `failed` if a junction is paused with a
backlog, or if an earlier failure that no sample had depends on state or a window.

**Remains.** A drop, unlike a failure, is still measured on temporary state.

**Why no generator reached it.** No random run had a guard.

**Expected failures.** `GuardTest.revertsADropThatOnlyLongLivedStateCauses` and `revertsAnEditUpstreamOfStateThatFailsLikeAFirstRecord`. Both need the live state, which a guard cannot read. [A later fix](J27-state-dependencies.md) reports both.
