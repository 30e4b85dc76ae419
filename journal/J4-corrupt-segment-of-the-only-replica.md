# J4: one corrupt byte silently lost the rest of a segment

**Found by** a review of the documented limits.

**Symptom.** A log with one replica served without its latest entries if a byte of their segment's header, or of an earlier record's size, was wrong.

**Cause.** Recovery took a corrupt header for an erased one and reused the file, and took a corrupt size for the end of the segment.

**Fix.** Recovery searches for the next valid record, so committed entries that are missing are known and wait for a good copy. It repairs a header whose seed the first record or the checksum confirms. A segment whose header is beyond repair is kept, and logs with one replica wait until the operator deletes it.

**Tests.** `SingleReplicaTest`.

**Cost.** A start reads each segment to its end. A change of `shards` is refused while a segment is unreadable.

**Second fix.** Corrupt last records, a zeroed header and a deleted segment look like a torn write from inside the segments, so the evidence is now kept elsewhere. After each sync, and before any acknowledgement,
`SyncMarks` writes the end of each log with one replica to a file. A log that ends before its mark waits. For a restored disk, the leader records each generation in which such a log has served,
and every start has a new one. Marks for each segment were rejected: a corrupt record that had long been released would have stopped every log.
The tests are the `waitsAfter` cases of `SingleReplicaTest`, and `SingleReplicaDiskTest`.

It costs one more write for each sync, without a sync of its own, and one consensus entry after a start. Logs with several replicas pay nothing. A server that starts on an outdated copy waits even if it took no record since.

**What cannot be detected.** A copy of the whole disk that was taken since the server's previous start is byte for byte what a power loss at that moment would have left. Only a second machine that took part in
each commit could tell them apart, and that is a second replica. The same holds for any copy of a server that also has the control state. After a power loss the marks can be as old as the kernel's last writeback,
so a second fault in exactly those records still passes for a torn write; to exclude it, each commit would need two syncs in sequence.

**Why no generator reached it.** `RandomFaultTest` corrupts one of three replicas, and `LogStoreTest` checks only that no wrong bytes are returned.
