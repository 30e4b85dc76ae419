# connectors-140: a stored MQTT 3.1.1 sink lost an oversized record

**Cause.** An edited sink declares `maxMessageBytes`, and the [probes are deleted](mqtt-declarations.md). A stored sink had neither.

| Option | Result |
| --- | --- |
| Hold back records until the limit is declared | Stops every such sink at the upgrade, although most brokers have no limit. |
| Assume a small limit | No size is safe, and larger records stop. |
| Restore the probes | 507 lines, which had caused further bugs. |
| Publish each batch with a new largest message in MQTT 5 | Chosen. The broker refuses the record itself, so nothing synthetic is sent, and no read access is needed. |

The sink has one connection at a time and finishes each batch first, so the order is kept. It costs two reconnections for each new largest size of a session.

**Test.** `MosquittoTest.rejectsAnOversizedRecordOfAStoredVersion3SinkWithoutASizeLimit`.

**A broker without MQTT 5.** The rule is that a size counts as accepted only on evidence, and that missing evidence causes a retry. There the evidence is the
record's own copy (`EchoCheck`). The deleted probes took a missing copy for a rejection or a success, and each guess was a bug. A retry is right in both cases.
So any failure of the MQTT 5 connection may now select this path, which ends the stall at a broker that sends no CONNACK.

**Cost.** Without read access [no evidence exists](connectors-22-mqtt3-oversized.md), so the sink either can lose a record or waits. It waits, repeats that message
under its id, and names `maxMessageBytes`. That is an exception to the rule that stored graphs keep running, and the changelog has the step.

**Tests.** `keepsAStoredSinkRunningAtABrokerWithoutVersion5` and `keepsTheRecordsOfAStoredSinkWithoutVersion5OrReadAccess`.
