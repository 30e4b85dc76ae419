# J7: renaming or replacing an ingestor deleted its retained records

A review of the manual found it. What a bad filter had dropped could not be replayed after a rename. Only `apply` asked, and only with a stated `retention`.

**Cause.** Logs stayed for replays only after an edit of `partitions`, and a replay found them only through the ingestor's former keys.

**Fix.** A deleted ingestor's record stores which id continues it, and its `retention` (`NodeRecord.Succession`). `RetainedParents` keeps those logs like former partitions, and a stateless replay reads them first.
Later renames move the link. Without a successor the logs stay for the stated `retention`, so a revert of the deletion makes them replayable again.

**Test.** `RetainedRecordsTest.replaysTheRetainedRecordsOfAFormerIngestor`.

**Cost.** The logs of a former ingestor stay for its `retention`, or for 7 days and 4 edits without one. One stored field.

**Remains.** A replay through state still refuses such records. Eviction from a full disk and backups are unchanged.

**Why no generator reached it.** `ReplayRun` renames no ingestor.
