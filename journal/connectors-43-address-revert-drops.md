# connectors-43: after a reverted MQTT `address`, a failover dropped new messages

**Found.** An independent test of the connectors.

**Cause.** The first broker's packet ids matched the hashes of the second.

**Fix.** That of [connectors-36](connectors-36-address-revert.md).

**Test.** `MosquittoTest.forgetsThePacketIdsOfTheFormerBroker`.

**Cost.** None is known, and none was measured.
