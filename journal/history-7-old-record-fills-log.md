# history-7: one record that waits for a former sink stops the ingestor

An independent check of client histories moved an emitter away from a dead sink and left one record behind. Once `maxBacklog` bytes
had followed it, every request got 429, although all of them were delivered.

The bug is open. A log releases only a prefix, so it really keeps everything after the oldest cursor. Counting only the ranges that
a cursor can still read was considered and not built: `maxBacklog` would then bound no disk space, and the same stall would come
later, at the disk budget that other pipelines share. A fix needs logs that can drop a middle range, or a copy of the closed
segment at the head of the log.

Test: an expected failure in `PartitionKnownBugsTest`.
