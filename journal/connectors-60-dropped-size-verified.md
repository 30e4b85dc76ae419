# connectors-60: an MQTT 3.1.1 sink lost oversized records on a topic that it could read

**Found by** an independent test of the fix of connectors-47.

**How it showed.** After a warning about 7,000 bytes on one topic, records of 6,000 bytes on another were acknowledged and dropped.

**Cause.** A size without a copy counted as verified for every topic.

**Fix.** Such a size exempts only topics that have never returned a copy.

**Cost.** A few more subscriptions per connection.

**Test.** `MosquittoTest.rejectsAnOversizedRecordOfAReadableTopicAfterALargerUnverifiedOne`.
