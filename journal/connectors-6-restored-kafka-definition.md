# connectors-6: restoring an earlier Kafka definition stopped the source

**Found.** An independent test of the connectors: the status claimed that another ingestor used the group.

**Cause.** A removed source marked only its last definition's topics as final. A move to another cluster deleted the first
cluster's offsets.

**Fix.** A removed source also marks the other offsets that it has committed to the group. Offsets under other topic ids are
kept.

**Cost.** The offsets of a deleted topic stay in the ingestor's log.

**Test.** `KafkaOffsetsTest.continuesInATopicThatLeftTheDefinitionBeforeTheRemoval` and
`keepsTheOffsetsOfAnotherClustersTopic`.
