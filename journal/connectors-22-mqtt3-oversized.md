# connectors-22: an MQTT 3.1.1 sink lost an oversized record, or stopped at it

**Found.** An independent test of the connectors, with Mosquitto's `message_size_limit` and `max_packet_size`.

**Cause.** Version 3.1.1 has no refusal. Under the first setting the broker acknowledges and drops, and under the second it disconnects.

**Fix.** `EchoVerifier` subscribes to the topic of each message that is the connection's largest so far, and rejects it if no copy
arrives. `DisconnectionCounter` rejects such a message after three disconnections. A configured limit would have left the default unsafe.

**Cost.** Three round trips for each new largest size, in 3.1.1 only. A user who may read only some of the sink's topics gets false rejections.

**Test.** `MosquittoTest.rejectsOnlyTheRecordAboveTheMessageSizeLimit`.

**Second fix.** Mosquitto also sends no copy to a user without read access, so a missing copy was ambiguous. But it names the cause
in MQTT 5, and checks the size before the permissions. `SizeProbe` therefore asks on a second connection, with zeros on a `$` topic,
before the record is published. Sending the record itself there could have reordered its key. `EchoVerifier` remains for a broker
that does not answer. This costs up to three short connections per new largest size, and a reconnection under
`use_username_as_clientid`. The test is `MosquittoTest.rejectsExactlyTheOversizedRecordsInVersion3WithoutReadAccess`.

**Third fix.** At a broker without MQTT 5, a missing first copy was still ambiguous. `EchoProbe` now subscribes to a `$` topic of its own, and publishes
zeros of that size and an empty marker. The marker without the zeros proves the limit. A user who may not read waits up to 4 s more, once in 10 minutes.
The test is `MosquittoTest.rejectsAnOversizedFirstRecordWithoutVersion5`.

**Open, and no fix is possible.** A broker without MQTT 5, and a user who may not use the probe's topic
(`rejectsAnOversizedFirstRecordWithoutVersion5OrReadAccess`). Take two brokers that give this user no read access, one with a limit below the
record's size and one without. Both answer each CONNECT, SUBSCRIBE and PUBLISH with the same bytes, at every QoS, and forward nothing to the user. So the sink acts
alike at both: it either loses the record at the first, or never delivers any to the second. If the user may read the record's topic, only a smaller message on that topic
could tell them apart, and subscribers would take it for a record.
