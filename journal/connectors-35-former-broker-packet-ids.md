# connectors-35: an MQTT source kept the packet ids of its former broker

**Found.** A review of the fix of connectors-27. With two brokers, a new message was dropped as a redelivery.

**Cause.** The stored hashes were discarded only if the new broker had no session.

**Fix.** A stored position identifies the address and client id of the hashes. The first connection under others discards them.

**Cost.** After a move to another address of the same broker, only `identity` recognizes the redeliveries.

**Test.** `MosquittoTest.forgetsThePacketIdsOfTheFormerBroker`.
