# J40: a full disk halted a control server, and prevented a start with other shards

**Found by** a review of the documented limits.

**Symptom.** A control server halted at its first failed write and at each start, and took its data role with it. A data server with a new `shards` count refused to start.

**Cause.** Ratis cannot continue after a failed write, and every failure of it halted the process. The rewrite for other shards needs space, and only the simulator fell back to the stored count.

**Fix.** After a failure of Ratis, `SpaceProbe` tries to write 16 MiB. If that succeeds, the server halts as before. Otherwise it closes Ratis, waits for space, and starts it again, with the admission of a restarted member.
The state machine keeps its state and skips the entries that it has applied, and no snapshot is taken until the replay has reached it. The server now falls back to the stored shard count itself.

Leaving consensus below a threshold of free space was rejected. Ratis preallocates its log, so today a cluster on a full disk can still commit the change that frees it.

**Tests.** `RatisConsensusTest.appliesEachCommandOnceAfterEveryDiskWasFull`, `FailedWriteTest`, and the `shards` run of the simulator, which now uses the product's fallback.

**Cost.** If space is freed between the failure and the probe, the server still halts once. A server with both roles that starts on a full disk may register only once there is space.

**Why no generator reached it.** The simulator has its own consensus, and no process test made a write fail.
