# history-7: one record that waited for a former sink stopped the ingestor

An independent check of client histories moved an emitter away from a dead sink and left one record behind. Once `maxBacklog` bytes
had followed it, every request got 429, although all of them were delivered.

**Cause.** A log released only a prefix, so it kept everything after the oldest cursor. Counting less would only have moved the stall to the disk budget.

**Fix.** From feature level 2, a log also releases ranges (`OffsetRanges`): everything below the checkpoint that is outside each cursor's segment.
Replicas store the ranges in their state and delete the entries. Catch-up, adoption and repair send only the length of a range. A standby
replays from the end of the last one. The backlog is the union of what the cursors must read. `replay` reports a deleted range like a deleted start.

**Cost.** New fields in the log's state, in replication messages and in `EntryPage`. A spill file is deleted whole, so up to two partly released files stay for each retained range.

**Tests.** `ClosedBacklogTest`, and a second run of the seeds of `RandomFaultTest` that releases ranges.
