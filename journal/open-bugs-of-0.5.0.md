# Open leads

From independent tests of the fixes of 0.5.0, not reduced or not run:

- A `time` expression that the leader cannot trace, together with a meter's stuck clock, may bring back windows5-1.
- An edit of the `counter` of a `resample` may keep the former reads.
- A replay's warm-up may skip a renamed ingestor's released middle layout.
- `backlog redirect` of an upsert into a table whose other emitter lacks a field, or an emitter's return to its former table, may lose that field as in io11-7.
- A second edit while a copy of a source's progress is pending may make that source finish at its broker again.
- A guard may pass a filter on `version`, `change` or `silent`. A merged InfluxDB replay may miss an edit of another ingestor's filter.
- A change that replaces `time` by two timestamps, or an `influx` emitter by another, may change the points' timestamp without a confirmation.
- `DeferredKeys.finishBatch` clears keys without counting them as missing.

Five further leads were run, and all were shown:

| Lead | Result |
| --- | --- |
| PostgreSQL's wraparound error rejects records | [Fixed](leads12-1-wraparound-rejects-records.md) |
| An added timestamp merges InfluxDB points | [Refused until confirmed](leads12-2-another-timestamp-of-influx-points.md) |
| A later edit lets a guard pass | Refuted for six kinds of edit, and [fixed](leads12-3-guard-after-a-replaced-emitter.md) for a replaced emitter |
| A window repeats its id after `declare-lost` | [Open](open-leads12-4-window-after-a-declared-loss.md) |
| Undecided MQTT messages return with their session | [Open](open-leads12-5-undecided-messages-after-a-return.md) |

Shown, but against no stated promise: a gap behind `resample` makes one InfluxDB series for each interval, and Protobuf `bytes` fill a `string` as base64.

## A test that failed once

`ClientCertificateTest.presentsAnEdDsaKeyToAnMqttBroker` failed its first handshake once, and `getSession` hid the cause. A stray client at that port is a guess. 700 further runs passed. The test now skips only the handshakes of other clients, and shows the cause of its sink's failure.
