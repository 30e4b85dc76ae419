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

**Open.** A broker without MQTT 5 that acknowledges and drops, for which [no fix is possible](connectors-22-mqtt3-oversized.md) without read access. The sink runs and warns.
