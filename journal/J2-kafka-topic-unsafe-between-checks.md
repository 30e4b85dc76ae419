# J2: a Kafka sink confirmed records for 5 s after its topic became unsafe

**Found by** a review of the documented limits.

**Symptom.** After `min.insync.replicas` was lowered to 1, the sink confirmed records that one broker's failure could lose. Without `DescribeConfigs` it never checked. An operator lowers that setting just when a replica is down.

**Cause.** The check ran before the writes, and every 5 s, so it said nothing about a particular write.

**Fix.** For a topic with several replicas, `TopicMonitor.checkWrite` reads the settings after each acknowledged chunk and before its confirmation. Without `DescribeConfigs` it requires two replicas in sync instead, which any producer may see.

**Test.** `KafkaOffsetsTest.confirmsNothingOnceASinksTopicIsUnsafe`, formerly an expected failure, and `TopicChecksTest`. No test broker has an authorizer, so the path without `DescribeConfigs` has only that unit test.

**Cost.** For a replicated topic, one more round trip for each chunk, and one connection and thread for each sink. A chunk that fails the check is written again later.

**Limit.** Kafka answers from any broker's copy of the metadata, which can trail the leader's, and its acknowledgement does not name the replicas.
