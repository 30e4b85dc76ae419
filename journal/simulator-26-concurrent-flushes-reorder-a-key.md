# simulator-26: two concurrent flushes reordered a key

Random rewiring of a `sort` with three ingestors found it, while the fix of [history-63](history-63-direct-record-overtakes-a-sorted-one.md) was tested (4 of 40 seeds).
After a change, a sink received the flushed records of a key before earlier ones of the same ingestor. A `window` flushes with the same code.

A flush left a key to its owner only if the owner's flush had not started. A flush takes several steps beyond 4,096 rows, and stops at `maxBacklog`. Another partition's flush then emitted
the keys that the owner had yet to scan, or the rest of a key at which it had stopped, and consumers read the two partitions independently.

Scans run in hash order. A flush now leaves the key unless the owner's scan has passed its hash (`StateTable.hasScanPassedKey`).

Cost: those keys wait for the owner's flush.

Test: `UnfinishedFlushTest.leavesKeysToAnOwnerWhoseFlushHasYetToScanThem`.
