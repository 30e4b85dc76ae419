# state-37: a change made the backlog of a sort's lagging input dead letters

An independent test found it. The first partition at a barrier released all held records, so the older ones of another ingestor then failed.

`FlushAlignment` now holds a flush until every partition in scope has reached its barrier. A `sort` also waits until the ingestors outside the scope have been read up
to the barrier's ingest time, and asks them for heartbeats.

Cost: such a change pauses a `sort` for one more heartbeat. Split windows wait for a lagging input, as complete ones do, also if the junction is deleted.

The first fix exempted an ingestor outside the scope that passes another log owner. A window there can hold it at a later barrier until the waiting partition arrives,
which a full backlog prevented for ever. The exemption is gone: when a consumer asks for the time of a partition that waits at a barrier, the partitions that it awaits
may exceed `maxBacklog` up to that barrier. They do not exceed the log's share of the disk. If two such changes meet a log that has used it up, the junction waits for disk space and says so.

Tests: `BarrierAlignmentTest.sortsTheBacklogOfALaggingInput`, `sortsTheBacklogOfAnInputOutsideTheScopeBehindAReplicatedRelay` and `releasesAnInputThatAWindowUpstreamHoldsForAFullBacklog`.
