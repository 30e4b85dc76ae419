# connectors-94: a deleted Kafka topic stopped the source's other topics

**Found.** An independent test of the connectors. The status named no topic.

**Cause.** The topics were described as a whole, so one missing topic failed every session.

**Fix.** `TopicDiscovery` returns those that exist, and the source names the others in a warning, or in its error if none is left.

**Cost.** None.

**Test.** `KafkaOffsetsTest.readsItsOtherTopicsWhileOneIsMissingAndNamesIt`, which fails if a missing topic fails the discovery.
