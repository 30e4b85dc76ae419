# connectors-37: a failover before the first new message after an upgrade dropped MQTT messages

**Found.** An independent test of the MQTT fixes.

**Cause.** The hashes of 0.2.0 have no packet id, and matched until a new message was stored.

**Fix.** They also end when a connection becomes idle, and one that is stored twice never matches. During the hand-over from 0.2.0
itself, a message in flight that has occurred exactly once before still counts as a redelivery.

**Cost.** A true redelivery of a repeating message gets a new id in that hand-over, unless `identity` recognizes it.

**Test.** `MessageFilterTest.ignoresAHashWithoutAPacketIdThatRepeatsOrPrecedesAnIdleConnection`.

**Open.** That hand-over (`PacketIdReuseTest.deliversAnEqualMessageInAHandOverFromThePreviousRelease`). Without a stored packet id, the
new message and a redelivery look the same, so delivering the one gives the other a second id.
