# operator-3: "Discard 0 record(s)?" dropped 1,000

An independent test paused a stateful junction and discarded the backlog of the emitter behind it. The count covered only the
emitter's input logs, while the discard covers the whole range of the ingestor's records.

`BacklogCounter` follows the log owners upstream, takes their slowest cursor on each partition, and counts from there to the
range's end in the ingestor's log. If that log has dropped the entries, the count is marked as a lower bound.

The status had the same gap. `NodeStatuses` adds the backlog of the log owners upstream to `backlogRecords`.

Cost: the status of a node behind a log owner takes a second sample.
`GET /backlog` reads each partition's bounds, and searches its log while records wait upstream.

Test: `ConfirmedCommandTest.countsRecordsUpstreamAndDiscardsExactlyThose`.
