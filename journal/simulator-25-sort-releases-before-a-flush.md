# simulator-25: a sort released records before a lagging input's earlier one

The random simulator found it (`-Dsimulation.sharedKeys=true`, 2 of 5,000 seeds). Three ingestors fed a `sort`, its inputs were edited during lags, and a punctual record became a dead letter. There were two causes.

**Seed 1428.** A flush moves the held records outside its scope into the new epoch. The key's owner reached a later barrier before that flush had scanned the key, and released those records as split ones.
The owner now waits at its barrier while another ingestor's earlier flush is unfinished (`FlushAlignment.awaitsUnfinishedFlush`).

That fix knew the unfinished flushes only in memory. After a failover, a lane whose backlog is full does not reach its barrier again, so the owner did not wait.
It now also waits for each lane with `barrierRevision < requiredRevision < revision` in the log's state. A flush starts only when every lane in scope has reached it, so these are the lanes that the former primary awaited.
The exception is a forced barrier, which counts only once its lane has reached it, because its partition may never return.

**Seed 2081.** Records of an earlier epoch wait for the flush of a lagging partition. The release of complete and idle records skipped them, and they failed when their turn came.
A `sort` now holds the key's later records too (`WindowCloser.blocksLaterRecords`).

Cost: those barriers and records wait for the flush. A flush may exceed `maxBacklog` if a junction downstream needs the time of the waiting owner.

Tests: `UnfinishedFlushTest`, which includes the failover and whose `exceedsMaxBacklogIfDownstreamWindowAwaitsTheOwner` fails without that exemption, and `LaggingPartitionTest.releasesNoRecordBeforeOneThatAwaitsALaggingFlush`.

## A fault of the checker

Seeds 3219, 4396 and 4655 reported a complete window behind a `sort` that lacked an input. Each such input was a dead letter of the `sort`: it came after a change had released a later record, as documented.
It never reached the window, and no other output covers the interval, so `partial: false` is right. `SharedKeyChecker` no longer expects a dead letter in a window. It fails if a window has one.

An independent review reran the three seeds: each of their 15 dead letters has the `sort`'s error and a successor of an earlier revision. The checker had accepted any error, even in a graph without a `sort`, and now requires that one.
It still accepts a dead letter if any change lies between the record and a successor, whether or not that change had to release the successor. So it can miss an early release.
