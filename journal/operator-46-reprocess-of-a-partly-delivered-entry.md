# operator-46: a reprocess reordered a key at the start of the backlog

An independent test let a sink acknowledge one request and fail, loosened a filter and reprocessed. The key's values arrived as
0 2 4 ... 1 3 5. The task restarts at its cursor, which stands before the whole log entry, and the order check knew only cursors.

A lane now notes the last record that its logic has dropped, and how far the sink has acknowledged anything. While the emitter is
held, the command waits up to 5 s for the cursor to pass the lower of the two, and otherwise needs `allowReorder`. A slow sink
finishes in that time, and a dead one has acknowledged nothing. The reprocess of a stateless junction checks each consumer.

Skipping the acknowledged part was rejected: an HTTP sink sends keys in parallel, so no record number separates that part.

Cost: the command is also refused if the edit passes no further record.

Still open: the check sees only acknowledgements that the current task has received. It misses a request that was stored and timed
out, one from before a failover, and one of a stalled sink that recovers between the check and the commit. Counting every sent
request would refuse each reprocess at a dead sink.

Test: `ConfirmedCommandTest.refusesToReprocessWhatTheSinkHasPartlyAcknowledged`.
