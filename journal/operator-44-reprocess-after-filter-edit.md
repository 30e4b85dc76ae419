# operator-44: a reprocess lost the records that an edit of two filters gave to a sibling

An independent test moved the threshold of two complementary filters and reprocessed one emitter. 50 of 100 records reached no
sink. The check of [operator-29](operator-29-reprocess-after-route-edit.md) knew only routes, and only those of the current graph.

`RecordSelections` now describes a node by the filters and routes on each of its paths. For each revision of the backlog,
`MovedRecordCheck` asks whether a record can have passed only the node then and pass only another emitter now, or the reverse. That
also covers edits in separate changes, routes that become filters, and added, removed or renamed siblings. The sibling's earlier
versions have usually retired, so the definitions come from the history. The server reads the revision of the oldest waiting
record, because a segment can be much older than its backlog.

A fix without a refusal would have to move the sibling's cursor back, which reorders its keys.

Cost: such a reprocess needs `allowMixedRevisions`, also if the two edits are independent, or if the history has expired.

Tests: `RevisionMixTest`.
