# ops11-8: a failed `open` of an intact spill file destroyed its entries

**Found by** an independent test of the operator's tools. The only data server lacked file descriptors for 3 s, and 0 of 150 acknowledged records arrived.

**Cause.** A copy took every `IOException` for a checksum error, so that a bad sector could not stop reclamation. It wrote the entries as unreadable, and then deleted their file.

**Fix.** A failed read fails the copy. Merges are optional, so the next attempt of reclamation leaves them out. That attempt still gives up on an unreadable range of the segment,
but only for a log with other replicas, which repair it.

**Tests.** `LogStoreTest.keepsTheEntriesOfAnOnlyReplicaWhileReadsFail`, for spill files and segments, and `reclaimsAnUnreadableSegmentOfReplicatedLogs`.

**A second fault.** With that fix, the script's server halted: it could not open the directory to sync a new segment's name, and took that for a failed sync.
Nothing was synced at that point, so the write is now repeated (`LogStoreTest.repeatsAWriteWhoseDirectoryCannotBeOpened`).

**Cost.** A lasting read error in a segment of an only replica stops that shard's reclamation, and so its ingestion.

**Why no generator reached it.** The simulated disk had no failing reads.
