# connectors-113: one Kafka partition without a leader stopped a source after an edit or a failover

**Found.** An independent test of the connectors. A healthy topic delivered nothing for 75 s, until the broker of another topic returned.

**Cause.** Each new session needed the first and last offset of every partition.

**Fix.** A partition without a leader is assigned once it has one, like a new partition, and gives a warning meanwhile.

**Cost.** With `start: latest`, a topic without stored offsets still waits for all its leaders, since a later partition starts at its beginning. Other topics do not wait for it.

**Test.** `KafkaOffsetsTest.startsWhileAPartitionHasNoLeaderAndReadsItLater`.
