# connectors-37: a failover before the first new message after an upgrade dropped MQTT messages

**Found.** An independent test of the MQTT fixes.

**Cause.** The hashes of 0.2.0 have no packet id, and matched until a new message was stored.

**Fix.** They also end when a connection becomes idle, and one that is stored twice never matches.

**Cost.** A true redelivery of a repeating message gets a new id in that hand-over, unless `identity` recognizes it.

**Test.** `MessageFilterTest.ignoresAHashWithoutAPacketIdThatRepeatsOrPrecedesAnIdleConnection`.

**The hand-over.** Matches now count only if they are consecutive and reach the last stored message, as for
[connectors-3](connectors-3-mqtt-repeated-values.md) (`MessageFilterTest.dropsInAHandOverOnlyMatchesThatReachTheLastStoredMessage`).

**Final fix.** New messages that repeat that end still equalled a redelivery in every respect. What cannot be told from a redelivery must be delivered, so a
hash of 0.2.0 now matches nothing. Hashes that this release stores at feature level 1 have their packet ids, and still match.

**Cost.** In the one hand-over from 0.2.0, a true redelivery gets a new id unless `identity` recognizes it.

**Test.** `PacketIdReuseTest.deliversAnEqualMessageInAHandOverFromThePreviousRelease` and `MessageFilterTest.dropsNoMessageForAHashWithoutAPacketId`.
The latter replaces the three tests of the removed rules, two of which are named above.

**Open, and no fix is possible.** That new id remains, because 0.2.0 has stored no packet identifier that would tell a redelivery from an equal new message.
`PacketIdReuseTest.dropsARedeliveryInAHandOverFromThePreviousRelease` is its expected failure.
