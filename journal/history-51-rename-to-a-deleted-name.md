# history-51: an ingestor that was renamed to a deleted one's name did not get its receipts

**Found by** an independent check of the promises. It deleted `meters`, renamed `meters2` to `meters`, and retried a request that the first
`meters` had accepted. The reading got a second id.

**Cause.** A new ingestor had one predecessor, and the rename chose it. The commit still released the deleted ingestor of that name.

**Fix.** A pending change names both. The new partitions copy the renamed ingestor's receipts, whose sequences continue, and then the other's as inherited ones.

**Test.** `DeletedIngestorTest.answersRetriesOfBothIngestorsAfterARenameToADeletedName`.

**Cost.** One more field in the slice, which a server of 0.2.0 ignores. Such a change waits for two copies.
