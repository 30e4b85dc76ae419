# connectors-93: a recreated Kafka topic was appended twice while one broker had stale metadata

**Found.** An independent test of the connectors cut one broker off from its controller. 2 of 12 sources gave the new topic's messages two ids.

**Cause.** Offsets were named by the topic id that the admin client got, possibly from the stale broker, while the consumer fetched the new topic.

**Fix.** A fetch carries the id in the consumer's own metadata. `TopicIdObserver` records every such id, and the session ends before it submits
anything if one differs from the id in the offsets' names.

**Cost.** One more private field of the client library. The source reconnects until both clients reach a current broker.

**Test.** `KafkaOffsetsTest.appendsNothingOfARecreatedTopicUnderTheFormerTopicId`, which failed in 5 of 5 runs without the reader's check, and `TopicIdObserverTest`.
The case with a stale broker needs two brokers, and was checked with the finder's script.
