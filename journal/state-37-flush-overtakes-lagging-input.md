# state-37: a change made the backlog of a sort's lagging input dead letters

An independent test found it. The first partition at a barrier released all held records, so the older ones of another ingestor then failed.

`FlushAlignment` now holds a flush until every partition in scope has reached its barrier. A `sort` also waits until the ingestors outside the scope have been read up
to the barrier's ingest time, and asks them for heartbeats.

Cost: such a change pauses a `sort` for one more heartbeat. Split windows wait for a lagging input, as complete ones do, also if the junction is deleted.

It is open for an ingestor outside the scope that passes another log owner. A window there could hold it at a later barrier until the waiting partition arrives,
which a full backlog can prevent for ever.

Tests: `BarrierAlignmentTest.sortsTheBacklogOfALaggingInput`. `sortsTheBacklogOfAnInputOutsideTheScopeBehindAReplicatedRelay` is the expected failure.
