# connectors-51: an MQTT source kept the packet ids of its former broker

**Found.** A review of the fix of connectors-27. With two brokers, a new message was dropped as a redelivery.

**Cause.** The stored hashes were discarded only if the new broker had no session.

**Fix and cost.** Those of [connectors-36](connectors-36-address-revert.md).

**Test.** `MosquittoTest.forgetsThePacketIdsOfTheFormerBroker`.
