# S13: MQTT redeliveries and size limits are declared

**Problem.** QoS 1 has no message identity, and 3.1.1 no refusal. Successive fixes added probes and heuristics, of which each left or caused a bug:
connectors-3, -22, -47, -110, -112, -120 and -122.

| Decision | Rejected |
| --- | --- |
| `redelivery: deliver` turns off the check of packet ids, also for a removed source. `identity` still applies. Hashes are still stored, so that a later `drop` matches no outdated ones. | Deleting `MessageFilter`: with `identity: [meter]`, an ordinary failover then repeats readings under new ids. |
| `maxMessageBytes` counts the payload, as `message_size_limit` does. Five probe classes (507 lines) are deleted. | Counting the packet rejects records that such a broker accepts. |
| All filters are in one SUBSCRIBE and one UNSUBSCRIBE. | One request per filter: the library sends only ten ahead of their answers. A broker that limits the filters of one packet was not tested. |
| The brief MQTT 5 connection of a 3.1.1 source is deleted; `resubscribe: false` replaces it. `DeferredFilters` stays as the default. | Subscribing at every reconnection brings back the loss of [connectors-96](connectors-96-resubscription-fills-the-queue.md) for busy filters too. |
| A replay filters rows by `identity`, with state that the earlier letters determine. A server keeps that state between pages, and otherwise decodes the earlier pages again. | State in the cursor: up to 131,072 identities are 2 MiB. |
| `Connectors.validateEdit` runs only for a definition that the node has never had. | |

**Counterexamples and remainders.**

- `identity: [meter, channel]` is as ambiguous as `[meter]`, but the schema cannot tell `channel` from a counter. It defaults to `drop`, and may declare `deliver`.
- A stored 3.1.1 sink without `maxMessageBytes` has lost its probes. Until it is edited, a broker can drop its oversized record, and its status warns of that.
- A reading that is a dead letter, and is published again after the fix, has two ids after a replay. Checking the live identities would
  drop a true earlier `closed` under `identity: [meter]`.
- connectors-96 again affects an idle filter at Mosquitto with over 100 retained messages, unless `resubscribe` is false.
