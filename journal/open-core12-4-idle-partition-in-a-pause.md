# core12-4: a split after a pause expires state if a partition of the paused feed is idle

An independent test of the fix of [core11-2](core11-2-split-after-pause-expires-state.md) gave the paused feed 4 partitions and 3 meters. After an edit during the pause, the counts of both feeds' meters restarted, and their sessions ended.

**Cause, from reading.** A paused lane requests no heartbeat, so the idle partition keeps the floor of every cut at the start of the pause. The first cut with a higher floor follows the barrier in the other partitions, so no lane passes it.
The barrier stops waiting after 3 s, and the overdue rows have the time of the change.

**Test.** `PausedInputTest.emitsTheOverdueRowsBeforeASplitIfAPausedPartitionIsIdle` is an expected failure.

**Designs, neither built.** A paused lane could pass on requests for heartbeats, but its backlog would then grow without records. Or a barrier at which all lanes wait could count as a cut.
That needs a proof that no record after the barrier was acknowledged before another partition's last entry in front of it.
