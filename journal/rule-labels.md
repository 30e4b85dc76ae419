# The labels S1 to S16

Release 0.4.0 replaced special cases with sixteen rules, which other entries cite by label. The manual states each one.

| Label | Subject | Manual |
| --- | --- | --- |
| S1 | Sorting and re-keying preserve ids and revisions | [Sorted records](../docs/graph.md#sorted-records), [re-keying](../docs/graph.md#re-keying) |
| S2 | Which changes drain a `sort` | [Sorted records](../docs/graph.md#sorted-records) |
| S3 | `maxHoldTime`, and paths that leave or bypass a `sort` | [Sorted records](../docs/graph.md#sorted-records) |
| S4 | One ordered stream for a key's windows | [Streams](../docs/architecture.md#streams-of-windows-and-sorts) |
| S5 | A window's revision, and which changes split it | [Open windows](../docs/graph.md#open-windows) |
| S6 | A split takes constant time | [Partial windows](../docs/windows.md#partial-windows) |
| S7 | What `partial: false` promises | [Partial windows](../docs/windows.md#partial-windows) |
| S8 | The leader alone checks what protects a promise | [Preview](../docs/repair.md#preview) |
| S9 | Stored id suffixes | [Ids at a sink](../docs/graph.md#ids-at-a-sink) |
| S10 | A new host or scheme needs `redirectBacklog` | [Moving an emitter](../docs/repair.md#moving-an-emitter) |
| S11 | When `reprocess` needs `allowReorder` | [Order](../docs/repair.md#order) |
| S12 | `tags` and `resetColumns` | [Tags](../docs/line-protocol.md#tags), [corrections](../docs/postgresql.md#corrections) |
| S13 | `redelivery`, `resubscribe` and `maxMessageBytes` | [MQTT](../docs/mqtt.md) |
| S14 | Sequences never restart | [HTTP](../docs/protocol.md#http) |
| S15 | Appends name their schema, and the end of a file ends a record | [Producers](../docs/protocol.md#producers), [sending files](../docs/formats.md#sending-files) |
| S16 | An ingestor's `options` | [Options](../docs/formats.md#options) |
