# connectors-92: a recreated Kafka topic stalled its source permanently

**Found.** An independent test of the connectors deleted and created 16 busy topics with a leader epoch above 0. Some sources never read the new topic.

**Cause.** An offset commit names no topic id, so one that was in flight stored the old topic's offset and epoch for the new one.
`KafkaConsumer.committed` raises the consumer's last seen epoch, after which it ignored the new topic's metadata as stale, in every later session.

**Fix.** The admin client reads the group's offsets. A changed topic id also always replaces the consumer, which may hold fetched messages of the old topic.

**Cost.** A recreated topic makes the source reconnect.

**Test.** `KafkaOffsetsTest.readsATopicWhoseGroupHasTheOffsetAndEpochOfAFormerTopic`.
