# connectors-120: overlapping MQTT filters made two dead letters of one message

**Found by** an independent test of the fix of [connectors-110](connectors-110-repeated-undecodable-message.md), which caused it. Mosquitto sends one copy for each MQTT 5 subscription, and the replay delivered each reading under two ids.

**Cause.** Dead letters had lost their identity, and the copy has its own packet id.

**Fix.** `SourceWriter` drops an undecodable message that has the topic and bytes of the one just before it.

**Cost.** As in 0.2.0, that also drops the second of two equal messages that each hold different readings of one identity (listed as connectors-110, with an expected failure in `SourceWriterTest`). `duplicateCount` does not count these drops.

**Open.** A repetition after other messages is a second letter. Only a replay that applies `identity` across its pages could tell, which was not attempted.

**Tests.** `SourceWriterTest.dropsAnUndecodableMessageOnlyIfItRepeatsThePrecedingOne`, and the expected failure in `UndecodableReplayTest`.
