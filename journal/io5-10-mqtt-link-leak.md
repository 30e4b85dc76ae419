# io5-10: each reconnection of an MQTT source leaked a thread

**Found by** an independent test of the connectors.

**Symptom.** About 30 disconnections of 20 sources took a server from 20 to 612 I/O threads, and it halted without descriptors.

**Cause.** The library keeps a persistent session's subscriptions and unanswered requests, and with them the link's event loop.

**Fix.** A link cancels all of them when it is disconnected.

**Test.** `Mqtt5LinkTest.endsItsThreadAfterADisconnectionWithPendingRequests`.

**Cost.** None.

**Why no generator reached it.** No test counted threads after reconnections.
