# quota-1: a write that failed under a quota halted the server

**Found by** a review of [full disks on several shards](full-disk-on-several-shards.md).

**Symptom.** A data server halted at the write, and could fail again at each start.

**Cause.** A failed write counted as a full disk only if the file system reported too little space. A quota does not show there, and neither does space that was freed just after the write.

**Fix.** Any failed write of the write-ahead log is repeated, and the disk counts as full meanwhile: retained files are evicted, and the primaries move, for a write of any shard. Only a failed sync, of a file or of the directory, still halts.
A start survives a failed preallocation. Matching the error's text was rejected, because it depends on the locale.

**Tests.** `DegradedDiskTest.movesALogOffADiskAtItsQuotaAndRestartsThere`, and `FailedWriteTest` on real processes, with a limit on the file size.

**Cost.** A server whose disk fails every write now stays up as a slow one, and logs the cause.

**Why no generator reached it.** The simulated disk always reported its limit. It now has a quota too.
