# history-61: after a forced change behind a window, the healthy ingestor waited for the lost one

An independent test of the core found it. Two ingestors fed a `window`, one lost its quorum during a change of a later junction, and the operator forced the revision. The other's `late` outputs stopped, and its backlog filled.

The fix of [simulator-9](simulator-9-shared-keys-under-lag.md) caused it. `BarrierAlignment` recognized a forced change by a closed segment, and a change downstream closes none.

A flow's slice item now has its ingestor's forced revision, and the junction awaits no change downstream up to that revision.

Cost: one field in the slice. As with any forced change, an ingestor that only lags can then emit later records through its earlier logic.

Test: `LaggingOwnerTest.awaitsNoIngestorAtAForcedChangeDownstream`.
