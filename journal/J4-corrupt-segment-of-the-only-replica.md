# J4: one corrupt byte silently lost the rest of a segment

**Found by** a review of the documented limits. It is partly fixed.

**Symptom.** A log with one replica served without its latest entries if a byte of their segment's header, or of an earlier record's size, was wrong.

**Cause.** Recovery took a corrupt header for an erased one and reused the file, and took a corrupt size for the end of the segment.

**Fix.** Recovery searches for the next valid record, so committed entries that are missing are known and wait for a good copy. It repairs a header whose seed the first record or the checksum confirms. A segment whose header is beyond repair is kept, and logs with one replica wait until the operator deletes it.

**Tests.** `SingleReplicaTest`. `noticesARestoredDisk` in `SingleReplicaDiskTest` is an expected failure.

**Cost.** A start reads each segment to its end. A change of `shards` is refused while a segment is unreadable.

**What remains.** Corrupt last records and a zeroed header look exactly like a torn write. A restored disk is valid in itself; to notice it, the control plane would have to record each generation that such a log has served, and that would still miss a copy from the same generation.

**Why no generator reached it.** `RandomFaultTest` corrupts one of three replicas, and `LogStoreTest` checks only that no wrong bytes are returned.
