# Refuted: a full disk goes unnoticed because only the first shard reports it

**Found by** a review of the fix of [disk-3](disk-3-primaries-on-a-full-server.md).

**Why it does not show.** All shards share the file system and the budget, and the first one measures both also while it is idle. Another shard retries a failed write only if the file system has too little free space for it, which the first one then measures too.

**Tests.** `DegradedDiskTest.movesALogOfAnyShardOffAFullDisk` passes without a change to the product.

**Lead.** A write that fails while the file system reports free space, as under some quotas, is an I/O error and halts the server. It became [quota-1](quota-1-failed-write-halts-the-server.md), and all shards now report.
