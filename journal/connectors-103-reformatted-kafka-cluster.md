# connectors-103: unread messages of a reformatted Kafka cluster were not reported

**Found.** An independent test of the fix for connectors-90.

**Cause.** Topic ids were stored per cluster id, and a reformatted cluster has a new one.

**Fix.** They are also stored per list of `brokers`.

**Cost.** One more position per topic. An address that is pointed at another cluster gives the dead letter too.

**Test.** `KafkaOffsetsTest.reportsATopicOfANewClusterAtTheSameAddress`.
