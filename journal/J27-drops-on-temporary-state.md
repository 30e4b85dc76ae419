# J27, guards10-3, guards10-5, ops11-3: a guard judged drops on temporary state

**Found by** a review of the documented limits, and independent tests of [the earlier fixes](guards10-filters-on-state.md).

**Symptom.** A guard passed a route on a long-lived count that took every record, and a filter on it behind a route. It reverted a filter that only the temporary count failed.
The same held for a filter on a window's aggregates, for `deduplicate`, and for a step that failed only on temporary state. After a failover, missing counts passed for "no output before the change".

**Cause.** The live check knew only a junction's last `filter`, had no counts by route, and could prevent a pass but not a revert.

**Fix.** One rule replaces it: behind a step that selects by state, the samples decide only if the live counts give the same verdict. Tasks count their outputs by revision and route (`RevisionCounters`).
`LiveEstimate` propagates the live ratios along the flow, with a lower and an upper bound where one is unknown. A revert needs the lower bound of the drop, and a pass the upper one.

**Failed attempts.** The live ratio from before the change is an average over an older state, and confirmed a false revert; it now counts only if the samples have it too.
The live ratio of a sort includes the rows that it held at the change, and confirmed a false pass. A copy of the live state was not built: it can be larger than the heap, and is ahead of the sampled records.

**Tests.** `GuardTest.decidesBehindStateOnlyIfTheLiveCountsAgree`, `checksAFilterOnStateBehindARoute`, `reportsADropOnLongLivedStateAfterAFailover`, `distrustsLiveCountsThatIncludeAnotherIngestor`, and the former expected failures
`reportsARouteThatOnlyLongLivedStateTakes` and `revertsNoFilterThatOnlyTemporaryStateFails`.

**Cost.** A junction with routes reads one byte for each output. More guards on stateful paths end as `failed`, above all where one junction selects by state and has a `window` or `sort`.
The former logic never runs on the live state, so its outputs there remain an estimate, on which the samples and the earlier live counts must agree.

**Why no generator reached it.** No step of `GuardRun` selected by state. One now does, but it passes the same records on both states.
