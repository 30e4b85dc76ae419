# connectors-69: small invalid messages for a wide schema halted servers

**Found.** An independent test of the connectors, with 4,000 Kafka or MQTT messages that had an unknown field.

**Cause.** Each error listed every field. Small messages are decoded after they have been counted, so their dead letters could
exceed one log entry. Long MQTT topics were uncounted too.

**Fix.** A source's error has at most 600 characters, and a submission counts the letter that each small message may become.

**Cost.** A submission has at most 4,900 small messages.

**Test.** `SourceWriterTest.boundsTheDeadLettersOfASubmission`.
