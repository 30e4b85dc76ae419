# connectors-115: drops behind a large MQTT message got no dead letter

**Found.** An independent test of the connectors, with 60 sources. At `maxBacklog`, Mosquitto dropped 41 of 60 messages of 1.6 MB, and there was only a warning.

**Cause.** A message that waits at the `ReceptionGate` has not reached `LagTracker`, so the source seemed to keep up.

**Fix.** Each grant counts as a lag.

**Cost.** For 30 s after such a message, a drop for another client also gives a dead letter.

**Test.** `MosquittoTest.reportsWhatTheBrokerDroppedWhileAVersion3SourceWasHeldBack`.
