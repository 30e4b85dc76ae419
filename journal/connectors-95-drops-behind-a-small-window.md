# connectors-95: an MQTT 3.1.1 source at `maxBacklog` wrote no dead letter for dropped messages

**Found.** An independent test of the connectors lost 18,706 of 20,000 messages at Mosquitto, with only a warning.

**Cause.** The source counted as behind only with a full inbox, but in 3.1.1 the broker sends 20 messages ahead.

**Fix.** `LagTracker` also counts 20 unacknowledged messages in 3.1.1, and in both versions a second without an acknowledgement.

**Cost.** A drop for another client at such a time gives a dead letter too.

**Test.** `MosquittoTest.reportsWhatTheBrokerDroppedWhileAVersion3SourceWasHeldBack`.
