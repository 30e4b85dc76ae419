# connectors-110: a new undecodable MQTT message was dropped if an earlier one had its bytes

**Found.** An independent test of the connectors. A breaker published closed, open, closed, open, closed with an unknown field, which gave 2 dead letters. Their replay ended at open.

**Cause.** The hash of topic and payload was both the identity and the content of a dead letter, so it always equaled the latest one.

**Fix.** A dead letter has no identity. `MessageFilter` drops one only as a redelivery, by the rule for all messages. Comparing it with its topic's
latest message would not do: one message can hold several readings of an identity.

**Cost.** A publisher that repeats an invalid message [after others](connectors-120-copy-of-an-undecodable-message.md) causes a dead letter each time, which uses the pipeline's quota. So does a redelivery that the filter cannot recognize, as in connectors-106.

**Test.** `SourceWriterTest.keepsEachUndecodableMessageThatIsNoRedelivery`.
