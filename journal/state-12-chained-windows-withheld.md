# state-12: a chained window withheld complete windows for `idleTimeout`

An independent test of the junction steps found it after one edit of a graph with two ingestors. The second junction waited for
every partition that had ever carried the key, but the first junction emits a key through any of them, and at a barrier through
one that never has its records.

Windows that a barrier splits now record no source ([leads-1](leads-1-chained-window-incomplete.md)). The same stall needed no edit
when the ingestors changed their order. Counting the partitions behind one `window` or `sort` as one source ended it, but caused
[state-18](state-18-chained-window-delayed-feed.md) and was undone.

A window's id now names the partitions that have reached it (`SourceSuffix`), and the next window advances all of them. An ingestor that is behind in
event time is not named, so it is still awaited. Cost: 15 more characters in such an id for each ingestor. An id names at most 32 (at first eight),
so the wait remains for a key with more ingestors. An exact set needs space for each ingestor, and an id must fit into a sink's index. `WindowCompletenessTest.completesAChainedWindowPromptlyWithManyIngestors` has that as an expected failure.

No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed.

Test: `LaggingPartitionTest.completesNoWindowOnTheOutputsOfABarrierThatOvertookAnother`, and the chained windows of `WindowCompletenessTest`.
