# connectors-85: an oversized record was lost if the size probe failed

An independent test of the fix for connectors-22 found it, with a broker at its connection limit. A probe that could not connect counted as a broker without MQTT 5.
Once any probe has succeeded, such a failure is now retried, so records of a new size wait for a free connection.

It is open for the first probe, and for one that connects and gets no answer.

Test: `MosquittoTest.retriesAProbeThatCannotConnectToABrokerWithVersion5`.
