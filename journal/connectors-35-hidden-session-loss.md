# connectors-35: a removed MQTT source hid that the broker had lost its session

**Found.** An independent test of the MQTT fixes restored such a source, and a later failover dropped new messages.

**Cause.** The removed source's connection created an empty session, so the restored one kept the former packet ids.

**Fix.** It ends a session that it has created. In 3.1.1 only a clean start can, which might end a successor's session. There, the
restored source notices that the packet ids go back ([connectors-3](connectors-3-mqtt-repeated-values.md)).

**Test.** `MosquittoTest.leavesALostSessionMissingAfterARemoval`.

**Second fix.** The removed source also stores the loss as a position in its log (`SessionLosses`). The next source inherits it with
the other positions, writes the dead letter and forgets the packet ids. That costs one entry. As for a running source, a crash
between the connection and that entry's commit hides the loss. The test is
`MosquittoTest.reportsOnceASessionLossThatARemovedSourceHasFound`.
