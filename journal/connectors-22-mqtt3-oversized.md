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

**Open.** A broker without MQTT 5 (`rejectsAnOversizedFirstRecordWithoutVersion5`). Until one copy has arrived, the two cases have
equal packets, and rejecting would stop every write-only user.
