# connectors-37: a failover before the first new message after an upgrade dropped MQTT messages

**Found.** An independent test of the MQTT fixes.

**Cause.** The hashes of 0.2.0 have no packet id, and matched until a new message was stored.

**Fix.** They also end when a connection becomes idle, and one that is stored twice never matches.

**Cost.** A true redelivery of a repeating message gets a new id in that hand-over, unless `identity` recognizes it.

**Test.** `MessageFilterTest.ignoresAHashWithoutAPacketIdThatRepeatsOrPrecedesAnIdleConnection`.

**The hand-over.** Matches now count only if they are consecutive and reach the last stored message, as for
[connectors-3](connectors-3-mqtt-repeated-values.md) (`MessageFilterTest.dropsInAHandOverOnlyMatchesThatReachTheLastStoredMessage`).

**Open.** New messages that repeat that end (`PacketIdReuseTest.deliversAnEqualMessageInAHandOverFromThePreviousRelease`). Without a
stored packet id they equal a redelivery in every respect.
