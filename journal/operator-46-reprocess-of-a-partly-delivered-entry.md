# operator-46: a reprocess reordered a key at the start of the backlog

An independent test let a sink acknowledge one request and fail, loosened a filter and reprocessed. The key's values arrived as
0 2 4 ... 1 3 5. The task restarts at its cursor, which stands before the whole log entry, and the order check knew only cursors.

A lane now notes the last record that its logic has dropped, and how far the sink has acknowledged anything. While the emitter is
held, the command waits up to 5 s for the cursor to pass the lower of the two, and otherwise needs `allowReorder`. A slow sink
finishes in that time, and a dead one has acknowledged nothing. The reprocess of a stateless junction checks each consumer.

Skipping the acknowledged part was rejected: an HTTP sink sends keys in parallel, so no record number separates that part.

Cost: the command is also refused if the edit passes no further record.

At first, the check saw only acknowledgements that the current task had received. A lane now also reports that bound to the leader, once its sink has stalled for
1 s and when it ends with deliveries in progress. That costs one report for each stalled lane behind a filter, from feature level 2.

Still open: a request that was stored without an acknowledgement, which the emitter cannot tell from one that never arrived. Counting every sent request
would refuse each reprocess at a dead sink. The check also misses a sink that recovers between the check and the commit, a task that crashes before its
report, and the reports of former tasks to a former leader.

Tests: in `ConfirmedCommandTest`, `refusesToReprocessWhatTheSinkHasPartlyAcknowledged`, `refusesToReprocessWhatAFormerTaskHasPartlyDelivered` and the expected failure.
