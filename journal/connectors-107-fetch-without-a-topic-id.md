# connectors-107: a Kafka source read a recreated topic at its old offset, and then again from the start

**Found by** a run of `KafkaOffsetsTest` on two cores. Messages 20 to 761 were appended, and then 10 to 999 under other ids.

**Cause.** Once the consumer's metadata lacks a deleted topic, it keeps the former leader and fetches by name. If the new topic has grown past the old offset
before the next metadata arrives, that fetch succeeds, and the check of [connectors-93](connectors-93-stale-topic-id.md) has seen no other id.

**Fix.** A topic id that disappears from the consumer's metadata ends the session too.

**Test.** `TopicIdObserverTest`, with a missing id. In 24 recreations on a real broker with delays of 0 to 1 s, the source reached the new topic unaware 21 times, and once appended
duplicates. With the fix it did neither.

**Cost.** The source reconnects if a broker's metadata briefly omits its topic.
