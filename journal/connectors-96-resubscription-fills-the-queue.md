# connectors-96: each reconnection of an MQTT 3.1.1 source made Mosquitto drop live messages

**Found.** An independent test of the connectors, with 5,000 retained topics and 10 edits, lost 8 and 17 of about 10,000 messages.

**Cause.** Each connection subscribed again. In 3.1.1 that queues every retained message, which overflowed `max_queued_messages`.

**Fix.** If the same broker has granted a filter and still has the session, `DeferredFilters` waits for a message that only this filter matches.

**Cost.** One more position. A session that has lost its filter unnoticed gets it back 2 s later.

**Test.** `MosquittoTest.requestsNoRetainedMessagesAgainInVersion3WhileMessagesArrive` and `subscribesAgainInVersion3IfTheSessionHasLostItsFilter`.

**Second fix.** Mosquitto shares a session between the versions, and MQTT 5 can subscribe without retained messages. A source that has seen 100 of them and Mosquitto's count of drops
stores that, and from then on subscribes over a brief MQTT 5 connection before each of its own (`MosquittoTest.requestsManyRetainedMessagesOnlyOnceInVersion3`).
That costs one more connection and commit. Other sources do not try it, since it was tested only with Mosquitto 2.0.11, and another broker might end the session.

**Open.** For those, a filter without such a message for 2 s is still subscribed again (`requestsNoRetainedMessagesAgainInVersion3WhileIdle`), and a live message can meet
the full queue. MQTT 3.1.1 can neither list a session's filters nor subscribe without the retained messages. A session can lack a filter, such as after a restart from an
older save, and never subscribing again would then lose every later message without a report. The drop is reported as a dead letter.
