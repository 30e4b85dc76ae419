# connectors-90: unread messages that were deleted with their Kafka topic were not reported

**Found.** An independent test of the connectors recreated the topic of a source at `maxBacklog`. 1,800 of 3,000 messages were lost without a dead letter.

**Cause.** A new topic id counted as a new topic, as it must when a source moves to another cluster.

**Fix.** The source stores each topic's ids per cluster id, and writes one dead letter for each further one.

**Cost.** One more position per topic, and one more request per assignment. The dead letter also appears if every message had been read, because Kafka
does not tell where the topic ended.

**Test.** `KafkaOffsetsTest.readsARecreatedTopicFromTheStartAndReportsItOnce`. It showed a race in its own class: a closed source could still
store positions, which the engine refuses. The test now ignores them too, and its producer checks every acknowledgement, so a message that was never
published cannot look like a loss in the source.
