# connectors-117: with `start: latest`, a failover skipped messages of a Kafka topic that was added at `maxBacklog`

**Found.** An independent test of the connectors lost all 100 messages between the change and the failover.

**Cause.** That of [connectors-112](connectors-112-subscription-at-max-backlog.md): the start offsets were held back, so the successor looked up the end again.

**Fix.** The submissions that start a session have `ignoresBacklog`.

**Cost.** A few small entries beyond `maxBacklog` for each session.

**Test.** `KafkaOffsetsTest.storesTheEndOfANewTopicAtMaxBacklog`.
