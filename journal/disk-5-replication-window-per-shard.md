# disk-5: with several shards, a stalled disk exhausted its server's heap

An independent test of disk faults found it: with 8 shards and 256 MiB of heap, a server exited 15 to 18 s after its file system was frozen.

**Cause.** A follower keeps unsynced entries on the heap, and the primaries' windows bound them. Each pair of shards had a window of its own.

**Fix.** All shards of two servers share one window for each lane. A pair of shards with nothing in flight may still send one message, because only its own acknowledgements wake it.
Dividing the window by the local shard count was rejected: it does not count the follower's shards, and it slows a single busy log.

**Test.** `PeerTest`. The simulator has no heap limit.

**Cost.** Servers with several shards have at most 16 MiB in flight to a peer, plus one message for each pair of shards. Each replication message updates a shared counter twice.
