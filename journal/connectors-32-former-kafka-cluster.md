# connectors-32: a Kafka source stalled if it was restored after an edit of `brokers` and a deletion

**Found.** An independent test of the fix of connectors-6.

**Cause.** The removed source marked its offsets as final only in its last cluster.

**Fix.** A source stores its settings for each list of brokers and group from which it has read, and its removal visits them all. A
former cluster may be gone, so it gets one attempt. If that fails, a later source there still stops, and says what to do.

**Cost.** One stored position per list, and up to 10 s per unreachable one before a removed source finishes.

**Test.** `KafkaOffsetsTest.continuesInAClusterThatLeftTheDefinitionBeforeTheRemoval`.

**Open.** That failed attempt (`KafkaOffsetsTest.continuesInAFormerClusterThatWasDownAtTheRemoval`). With unlimited retries, no source
that has left a decommissioned cluster would finish, and trusting an unmarked offset would append messages twice.
