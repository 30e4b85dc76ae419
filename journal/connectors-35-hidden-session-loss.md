# connectors-35: a removed MQTT source hid that the broker had lost its session

**Found.** An independent test of the MQTT fixes restored such a source, and a later failover dropped new messages.

**Cause.** The removed source's connection created an empty session, so the restored one kept the former packet ids.

**Fix.** It ends a session that it has created. In 3.1.1 only a clean start can, which might end a successor's session. There, the
restored source notices that the packet ids go back ([connectors-3](connectors-3-mqtt-repeated-values.md)), and writes no dead letter.

**Test.** `MosquittoTest.leavesALostSessionMissingAfterARemoval`.

**Open.** The missing dead letter (`testing/known-bugs/run.py connectors-35`). A restored ingestor may have a new log, so the removed
source would have to report the loss through the control plane. That has not been tried.
