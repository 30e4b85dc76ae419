# disk-4: with several shards, a stalled sink exhausted the heap of a healthy server

An independent test of disk and memory limits found it: with 8 shards and 256 MiB of heap, the server exited after about 200 MiB of records.

**Cause.** Each shard had the whole server's limit on the entries that it keeps for a lagging reader, 24 MiB. So did the loans for large entries, the subscription windows and the rows that
emitters of a shared sink hold.

**Fix.** All four count in a `Shard.Account`. For entries and loans, a shard gets what the others leave and at least an equal part, so it never waits for another shard.

**Tests.** `FeedReaderTest.retainsEntriesForLaggingReadersWithinOneLimitForAllShards`, `FeedBudgetTest` and `HeldRowBudgetTest.countsTheRowsOfAllShards`. The simulator has no heap limit.

**Cost.** With several shards, a lagging reader returns to the log earlier. A shard that has filled a limit first keeps that usage until its next entry, so the total stays below twice the limit.
