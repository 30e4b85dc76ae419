# io5-3: a resumed server made a compacted topic delete each key's newest record

**Found by** an independent test of the connectors.

**Symptom.** The topic had 100, 200, 300 and then 200 again, and kept only 200, for 20 of 20 keys.

**Cause.** The lease was checked only when a chunk was cut. The producer kept and retried its batches without a limit.

**Fix.** `SendFence` checks the lease on the producer's I/O thread just before each write of a request, and otherwise closes the producer. Transactions were rejected: they need further permissions, and one producer serves several emitter instances.

**Test.** `KafkaSlowLinkTest.sendsNoMessageWhoseLeaseHasEndedWhileItWaited`.

**Cost.** A lease that lapses during a chunk causes a reconnection, and may repeat its messages. The fence depends on two private fields of the client.

**Why no generator reached it.** The simulator's sinks have no buffer of their own.

**Remaining.** A request that has passed the check, or is on the network, can still arrive late.
