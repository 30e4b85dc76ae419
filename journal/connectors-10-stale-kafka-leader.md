# connectors-10: a stale Kafka broker made the source read a partition again under new ids

**Found.** An independent test of the connectors cut a partition's leader off from Kafka's controller.

**Cause.** A lower leader epoch counted as proof of another log, but a former leader answers with its old epoch.

**Fix.** A lower epoch fails the session, which is retried. Only a topic without an id whose group offset Kafka has deleted
is read from the start. After a truncation the source continues exactly at the divergence, and no longer at a lagging end
offset.

**Cost.** If a cluster's epochs really go back under the same topic id, the source waits until they catch up, and its status
says so.

**Test.** `KafkaOffsetsTest.waitsForABrokerWhoseLeaderEpochIsStale`.
