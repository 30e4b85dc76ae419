# connectors-85: an oversized record was lost if the size probe failed

An independent test of the fix for connectors-22 found it, with a broker at its connection limit. A probe that could not connect counted as a broker without MQTT 5.
Once any probe has succeeded, such a failure is now retried, so records of a new size wait for a free connection.

**Second fix.** The first probe, and one that connected and got no answer, still counted so. A failed probe is now repeated after the sink has closed
its own connection, which may be the last that the broker allows. The broker counts as one without MQTT 5 only after seven failures, between which
connections in 3.1.1 have succeeded, and never once it has answered. A missing answer is blamed on the size only if a probe of one byte is answered in between.

The review also found a leak: the client library waits forever to write its DISCONNECT to a broker that has stopped reading, so each
timeout kept a thread and a socket. `MqttLink.close` now closes the channel after 5 s.

**Cost.** One more probe per stream, and three reconnections per stream at a broker without MQTT 5.

**Test.** `MosquittoTest.retriesAProbeThatCannotConnectToABrokerWithVersion5`, `rejectsAnOversizedRecordAlthoughItsProbeFails` and
`Mqtt5LinkTest.closesAConnectionWhoseBrokerHasStoppedReading`.
