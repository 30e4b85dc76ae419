# connectors-32: a Kafka source stalled if it was restored after an edit of `brokers` and a deletion

**Found.** An independent test of the fix of connectors-6.

**Cause.** The removed source marked its offsets as final only in its last cluster.

**Fix.** A source stores its settings for each list of brokers and group from which it has read, and its removal visits them all. A
former cluster may be gone, so it got one attempt. If that failed, a later source there still stopped.

**Cost.** One stored position per list, and up to 10 s per unreachable one before a removed source finishes.

**Test.** `KafkaOffsetsTest.continuesInAClusterThatLeftTheDefinitionBeforeTheRemoval`.

**Second fix.** A former cluster is now retried like the current one, until 7 days after the source has left it, when Kafka's
default retention has deleted the offsets. It is not retried if other addresses have reached all the topics. So a source that is
deleted soon after it has left a decommissioned cluster stays listed until then, or until `abandon-source`. The test is
`KafkaOffsetsTest.continuesInAFormerClusterThatWasDownAtTheRemoval`.
