# connectors-23: two emitters of one Kafka topic gave different outputs one id

**Found.** An independent test of the connectors, with `brokers: [A, B]` and `brokers: [A]`.

**Cause.** The scope in which ids must differ included the addresses.

**Fix.** For Kafka and MQTT, the scope is the topic. The planner's decisions are stored, so it applies that at once. Repairs are
decided in the state machine, so they apply it where one of the two emitters has the current `EmitterVersion`.

**Cost.** The second emitter of equally named topics in two clusters gets a suffix that it does not need. Of two existing ones that
share a broker, the first to be in a change's scope gets it; [others keep their ids](operator-79-mirror-gets-a-suffix.md).

**Test.** `ConnectorScopeTest.keepsIdsDistinctInATopicThatHasTwoAddresses`.
