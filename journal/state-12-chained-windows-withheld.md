# state-12: a chained window withheld complete windows for `idleTimeout`

An independent test of the junction steps found it after one edit of a graph with two ingestors. The second junction waited for
every partition that had ever carried the key, but the first junction emits a key through any of them, and at a barrier through
one that never has its records.

Windows that a barrier splits now record no source ([leads-1](leads-1-chained-window-incomplete.md)). The same stall needed no edit
when the ingestors changed their order, so partitions that all come through the log of one `window` or `sort` now count as one
source (`UpstreamWindows`). With another log between the two junctions that second case remains, because a slice ends at the nearest log.
`WindowCompletenessTest` has it as an expected failure.

No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed.

Tests: `WindowCompletenessTest.completesAChainedWindowWhicheverIngestorsHaveEmittedItsInputs` and
`LaggingPartitionTest.completesNoWindowOnTheOutputsOfABarrierThatOvertookAnother`.
