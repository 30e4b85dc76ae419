# replay7-1: a guard kept a change that failed on windows

An independent test of the [J27 fix](J27-guard-misses-live-failures.md) found this regression. An edit behind a window divided by zero for 10% of the windows, and the guard ended as `failed` instead of reverting. A harmless edit ended as `failed` too if a window already failed.

**Cause.** A live failure was matched to a sampled one by id. A window's id is that of its first record, which a temporary window lacks if the window was open at the change or a sample skipped that record.

**Fix.** A dead letter holds its node's input. If the junction is stateless and nothing upstream is edited, `LetterEvaluator` evaluates that input with both versions, which needs neither a sample nor temporary state. Otherwise `SampledFailures` matches a window by node and key.

**Tests.** `GuardTest.judgesAFailureOnAWindowThatWasOpenAtTheChange` and `revertsForAFailureOnAWindowDownstreamOfTheEditedNode`.

**Cost.** Two evaluations for each letter behind state. If only the key can match, and its sampled windows have both new and earlier failures or none, the guard ends as `failed`.

**Why no generator reached it.** `GuardRun` has no window. That gap remains.
