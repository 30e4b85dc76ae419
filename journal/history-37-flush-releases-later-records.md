# history-37: an edit during a lag made a sort's later records dead letters

An independent test of recorded histories found it. The ingestor outside the scope has no barrier, so it was read far beyond the change. The lagging input's flush then
released those later records too, and its own next ones were too old.

Each window of a shared key now records its partition, if it has only one. A flush leaves the windows of partitions outside the scope open, unless they precede one that it must emit.
Giving every input the barrier was rejected, because an unreachable one would block the changes of the others.

Cost: up to 9 bytes for each open window of a key with several ingestors. Windows that an earlier version stored are split as before.

Test: `BarrierAlignmentTest.sortsTheRecordsThatFollowAnEditDuringALag`.
