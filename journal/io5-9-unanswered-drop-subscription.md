# io5-9: one disconnection ended an MQTT source's reports of dropped messages

**Found by** an independent test of the connectors.

**Symptom.** 2,000 of 3,000 messages were lost without a warning or a dead letter.

**Cause.** After one unanswered SUBSCRIBE, `DropMonitor` never subscribed again.

**Fix.** It skips one connection after two unanswered subscriptions, and then tries again. It warns if the broker has published the counter before.

**Test.** `Mqtt5LinkTest.watchesTheDropCounterAgainAfterUnansweredSubscriptions`.

**Cost.** A broker that answers the subscription by disconnecting needs one more attempt at each reconnection.

**Why no generator reached it.** No test ended a connection between those two packets.
