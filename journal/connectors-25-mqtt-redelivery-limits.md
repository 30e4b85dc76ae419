# connectors-25, -26, -27: the new MQTT filter misjudged three cases

**Found.** An independent test of the fix of connectors-3. After 40,000 lost acknowledgements every redelivery got a new id.
After an upgrade or a lost session, a failover dropped new messages with earlier values.

**Cause.** The distance of 32,768 assumed that acknowledgements arrive. Hashes of 0.2.0 matched without limit. Packet
identifiers outlived their session.

**Fix.** The distance is 60,000, which is also the Receive Maximum. Markers among the stored hashes end a session's
identifiers, and end the hashes of 0.2.0 at the first new message. Until then those match once each, in order.

**Cost.** One more commit when the broker has no session.

**Test.** `MessageFilterTest`.
