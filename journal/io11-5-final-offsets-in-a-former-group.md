# io11-5: a deleted ingestor advanced a Kafka group that another one was using

**Found by** an independent test of the connectors. The other ingestor skipped 9,900 of 12,200 messages at its next reconnection.

**Cause.** A removal committed its offsets to all of the ingestor's stored settings, also those of groups that it had left.

**Fix.** It commits only to the former brokers of its own group. Leaving a group is a removal of its own.

**Test.** `KafkaOffsetsTest.commitsNothingToAGroupThatTheIngestorHasLeftEarlier`.
