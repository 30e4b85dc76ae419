# Bugs and what found them

## Index

Each bug that was found after 0.2.0 has its own file. The [README](../README.md#known-issues) lists the open ones.

| Id | Bug |
| --- | --- |
| [clients-1](clients-1-stale-producer-schema.md) | A Java producer refused valid records after a compatible change |
| [clients-2](clients-2-records-as-titles.md) | CSV records above the header were dropped as titles |
| [clients-3](clients-3-growing-file-blocked.md) | An append during `send` blocked the file |
| [clients-4](clients-4-reverted-change-blocks-send.md) | A reverted schema change blocked `send` |
| [clients-5](clients-5-retries-did-not-keep-receipts.md) | A producer that kept retrying lost its receipts |
| [clients-6](clients-6-interval-read-as-offset.md) | The interval 08:00-08:15 was read as a time with a UTC offset |
| [clients-7](clients-7-python-retries-refusal.md) | The Python producer repeated a refused upload without end |
| [clients-8](clients-8-new-token-resends-file.md) | A new token made `send` repeat whole files |
| [clients-9](clients-9-oversized-record.md) | `send` sent part of a file with a record above 2 MiB |
| [clients-10](clients-10-short-rows-of-wide-schema.md) | `send` refused short rows of a wide schema |
| [clients-11](clients-11-nanoseconds-near-1970.md) | Nanosecond times early in 1970 became recent dates |
| [clients-12](clients-12-infer-splits-decimal-commas.md) | `schema infer` took decimal commas for delimiters |
| [clients-13](clients-13-again-restarts.md) | An interrupted `send --again` started over |
| [clients-14](clients-14-python-csv-limit.md) | The Python sink refused a CSV value above 128 KiB |
| [clients-15](clients-15-sink-torn-line.md) | `sink --file` joined a record to a partial line |
| [clients-16](clients-16-send-drops-added-field.md) | `send` delivered an added field as null |
| [clients-17](clients-17-slow-uplink.md) | Requests never completed on a slow link |
| [clients-18](clients-18-locale-garbles-options.md) | Without a UTF-8 locale, options were garbled |
| [clients-19](clients-19-added-field-without-majority.md) | Without a control majority, a Java producer refused an added field |
| [clients-20](clients-20-unfinished-last-line.md) | `send` delivered half a line, and then refused the file |
| [clients-21](clients-21-line-protocol-rest-of-line.md) | Line protocol without line feeds yielded only its first record |
| [clients-22](clients-22-nul-padding.md) | NUL bytes before a CSV row became part of its key |
| [clients-23](clients-23-zone-names.md) | `timeFormat` refused or ignored zone names |
| [clients-24](clients-24-avro-non-finite.md) | Avro input accepted NaN without `allowNonFinite` |
| [clients-25](clients-25-key-change-resends-file.md) | A change of the key made `send` repeat whole files |
| [clients-26](clients-26-cut-off-server-denies-token.md) | A cut-off server ended producers with a valid token |
| [clients-27](clients-27-column-option-kept-own-name.md) | A field with a `column.` option still matched its own name |
| [clients-28](clients-28-header-encoding.md) | A column name in Latin-1 or decomposed Unicode left its field null |
| [clients-29](clients-29-signs-in-column-names.md) | The CSV column A- filled the field A+ |
| [clients-30](clients-30-binary-ignores-options.md) | `binary` input ignored decoding options |
| [clients-31](clients-31-precision-rescales-fields.md) | `precision` rescaled timestamp fields |
| [clients-32](clients-32-corrected-body-refused.md) | A corrected body got 409 after 32 invalid ones |
| [clients-33](clients-33-producer-ahead-of-change.md) | A producer that opened during a change was refused |
| [clients-34](clients-34-client-regressions.md) | Four regressions of the clients' fixes (also clients-35, 36 and 38) |
| [clients-37](clients-37-sent-title-refused.md) | After an upgrade, `send` refused a log whose title it had accepted |
| [clients-39](clients-39-int-becomes-timestamp.md) | A Java producer's first record after a change from `int` to `timestamp` was refused |
| [clients-40](clients-40-replaced-file-skipped.md) | `send` skipped the records of a file that was replaced during a run |
| [clients-41](clients-41-null-in-callback.md) | A Java producer refused a record with a null and a new field |
| [clients-42](clients-42-new-token-denied.md) | A server gave a final 401 for a new token |
| [clients-43](clients-43-earlier-send-resends.md) | 0.2.0's `send` stored a file again that the new one had sent first |
| [clients-44](clients-44-unpaired-surrogate.md) | A Java producer stored `?` for an unpaired surrogate |
| [clients-45](clients-45-gmt-as-local-time.md) | `12:00 GMT` was read as a local time |
| [clients-46](clients-46-nanosecond-fields.md) | A timestamp field of 1970 became 2027 despite `precision=ns` |
| [clients-47](clients-47-added-option-resends-file.md) | The option that an error advised made `send` store a log again |
| [clients-48](clients-48-added-time-zone.md) | `send` skipped rows whose time an added `timeZone` changed |
| [clients-49](clients-49-cached-decoders.md) | Small requests with distinct options exhausted the heap |
| [clients-50](clients-50-advised-time-zone.md) | `send` stored a log again after the advised `timeZone` was added |
| [clients-51](clients-51-other-interval-forms.md) | `08:00:00-08:15`, `08:00-0815` and `13:00-14` were read as offsets |
| [clients-62](clients-62-14-digit-nanoseconds.md) | A nanosecond time of 14 digits was refused in line protocol |
| [clients-70](clients-70-last-null-withheld.md) | `send` withheld a last record that ended with a null |
| [clients-80](clients-80-long-after-a-double.md) | A Java producer's first Long was refused after its field had ceased to be a `double` |
| [clients-90](clients-90-stale-long-has-another-unit.md) | A running Java producer's Long has another unit after its field becomes a `timestamp` |
| [connectors-1](connectors-1-source-options-mixed.md) | An edit of `source.options` mixed two revisions in one record |
| [connectors-2](connectors-2-compressed-kafka-backlog.md) | A compressed Kafka backlog halted one server after another |
| [connectors-3, K5](connectors-3-mqtt-repeated-values.md) | The MQTT source dropped new messages that repeated an earlier value |
| [connectors-4](connectors-4-key-tag.md) | Meters overwrote each other in InfluxDB |
| [connectors-5](connectors-5-latest-skips-partition.md) | `start: latest` skipped a partition that was added while the source was removed |
| [connectors-6](connectors-6-restored-kafka-definition.md) | Restoring an earlier Kafka definition stopped the source |
| [connectors-7](connectors-7-postgres-record-errors.md) | Some errors of one record blocked a PostgreSQL emitter |
| [connectors-9](connectors-9-postgres-rounded-strings.md) | PostgreSQL columns rounded `string` fields without `allowRounding` |
| [connectors-10](connectors-10-stale-kafka-leader.md) | A stale Kafka broker made the source read a partition again under new ids |
| [connectors-11, K12](connectors-11-paused-postgres-writer.md) | A paused server blocked its successor in PostgreSQL |
| [connectors-12](connectors-12-shared-client-id.md) | Sources of two brokers with one `clientId` were handed to the wrong successor |
| [connectors-13](connectors-13-inherited-mqtt-filters.md) | A re-added MQTT ingestor received the topics of its predecessor |
| [connectors-14](connectors-14-held-back-sources.md) | Sources at `maxBacklog` exhausted the heap |
| [connectors-15](connectors-15-topic-field-csv.md) | A `{FIELD}` topic level made CSV messages with that column dead letters |
| [connectors-16](connectors-16-sliding-windows.md) | Sliding windows overwrote each other in InfluxDB |
| [connectors-17](connectors-17-removed-mqtt-source.md) | A removed MQTT source acknowledged new messages |
| [connectors-18, connectors-24](connectors-18-postgres-write-timeout.md) | A PostgreSQL timeout missed writes, and left its backend running |
| [connectors-19, connectors-29](connectors-19-postgres-reload.md) | A reload of PostgreSQL made the sink commit asynchronously for up to 5 s |
| [connectors-20](connectors-20-stale-leader-stall.md) | A Kafka source stayed on a former leader and read nothing |
| [connectors-21](connectors-21-small-json-messages.md) | Small JSON messages for a wide schema halted a server |
| [connectors-22](connectors-22-mqtt3-oversized.md) | An MQTT 3.1.1 sink lost an oversized record, or stopped at it |
| [connectors-23](connectors-23-topic-id-scope.md) | Two emitters of one Kafka topic gave different outputs one id |
| [connectors-25, -26, -27](connectors-25-mqtt-redelivery-limits.md) | The new MQTT filter misjudged three cases |
| [connectors-28](connectors-28-secret-header-made-literal.md) | A header that changed from a secret to a literal was missing from the backlog |
| [connectors-31](connectors-31-first-header-edit.md) | The first header edit of an emitter from 0.2.0 reached its backlog |
| [connectors-32](connectors-32-former-kafka-cluster.md) | A Kafka source stalled if it was restored after an edit of `brokers` and a deletion |
| [connectors-33](connectors-33-postgres-times-and-codes.md) | PostgreSQL rounded some time strings, and a custom error code blocked the emitter |
| [connectors-34](connectors-34-returned-source.md) | After a revert, an MQTT source dropped state changes as repetitions |
| [connectors-35](connectors-35-hidden-session-loss.md) | A removed MQTT source hid that the broker had lost its session |
| [connectors-36](connectors-36-address-revert.md) | Reverting an MQTT `address` gave redeliveries new ids |
| [connectors-37](connectors-37-first-failover-after-upgrade.md) | A failover before the first new message after an upgrade dropped MQTT messages |
| [connectors-38](connectors-38-redelivered-dead-letter.md) | One undecodable message gave 40,000 redeliveries new ids |
| [connectors-39](connectors-39-canceled-commit.md) | The PostgreSQL sink acknowledged a commit that no standby had |
| [connectors-40](connectors-40-hidden-activity.md) | Without access to `pg_stat_activity`, a paused server blocked its successor |
| [connectors-41](connectors-41-literal-header-made-secret.md) | A backlog got the new value of a literal header that became a secret |
| [connectors-42](connectors-42-loss-report-replayed.md) | `dead-letters replay` delivered a loss report as a record |
| [connectors-43](connectors-43-address-revert-drops.md) | After a reverted MQTT `address`, a failover dropped new messages |
| [connectors-44](connectors-44-recent-identity-forgotten.md) | The MQTT source forgot a recent reading |
| [connectors-45](connectors-45-chained-sliding-windows.md) | Sliding windows behind another window still overwrote each other |
| [connectors-46](connectors-46-table-refuses-updates.md) | A reprocess stalled on a table that accepts no UPDATE |
| [connectors-47](connectors-47-partial-read-access.md) | An MQTT 3.1.1 sink stopped if it could read only some of its topics |
| [connectors-48](connectors-48-computed-window-time.md) | Late records merged if their time was computed from a bound |
| [connectors-49](connectors-49-stale-column.md) | A PostgreSQL correction keeps a column that the fix no longer writes |
| [connectors-50](connectors-50-secret-subscription.md) | A scoped operator could use a granted secret for another client's subscription |
| [connectors-51](connectors-51-former-broker-packet-ids.md) | An MQTT source kept the packet ids of its former broker |
| [connectors-52](connectors-52-column-option-null.md) | After an upgrade, an unchanged source stored null |
| [connectors-53](connectors-53-kafka-hand-over.md) | A hand-over combined an old Kafka offset with a new epoch |
| [connectors-54](connectors-54-postgres-time-zone.md) | A PostgreSQL row depended on the time zone of the server that wrote it |
| [connectors-55](connectors-55-native-credentials.md) | An open native connection ignored new `trustedCertificates` and tokens |
| [connectors-60](connectors-60-dropped-size-verified.md) | An MQTT 3.1.1 sink lost oversized records on a topic that it could read |
| [connectors-61](connectors-61-foreign-column-erased.md) | A replay erased another program's PostgreSQL column |
| [connectors-62](connectors-62-default-counted-as-stale.md) | A replay needed UPDATE for a column that had its default |
| [connectors-63](connectors-63-replayed-message-series.md) | The records of a replayed message went to other InfluxDB series |
| [connectors-64](connectors-64-backend-left-behind.md) | A stalled PostgreSQL backend was sometimes left running |
| [connectors-65](connectors-65-replay-before-backlog.md) | A replay ahead of its backlog stored each PostgreSQL row twice |
| [connectors-66](connectors-66-rejection-forgotten.md) | A rejected oversized record was lost when an MQTT 3.1.1 sink reconnected |
| [connectors-67](connectors-67-pooled-backend.md) | A PostgreSQL sink ended another sink's session behind PgBouncer |
| [connectors-68](connectors-68-many-identities.md) | One MQTT message of millions of rows halted servers |
| [connectors-69](connectors-69-long-errors.md) | Small invalid messages for a wide schema halted servers |
| [connectors-70](connectors-70-kafka-producer-buffers.md) | Healthy Kafka sinks with many partitions exhausted the heap |
| [connectors-71](connectors-71-cached-decoders.md) | MQTT sources with a field in the topic exhausted the heap |
| [connectors-72](connectors-72-message-replay-memory.md) | A replay of undecodable messages halted control servers |
| [connectors-73](connectors-73-identity-memory.md) | The duplicate filters of MQTT sources exhausted the heap |
| [connectors-74](connectors-74-check-between-statements.md) | A replay that moved a value to another column failed on a CHECK over both |
| [connectors-75](connectors-75-letters-exhaust-heap.md) | The dead letters of several sources with a wide schema exhausted the heap |
| [connectors-80](connectors-80-shared-mqtt-thread.md) | One held-back MQTT source stopped every MQTT connection of its server |
| [connectors-85](connectors-85-failed-size-probe.md) | An oversized record was lost if the size probe failed |
| [connectors-86](connectors-86-expired-message-among-redeliveries.md) | One expired message gave all other redeliveries new ids |
| [connectors-87](connectors-87-idle-postgres-connections.md) | Idle PostgreSQL emitters held all connections |
| [connectors-88](connectors-88-probe-behind-a-mount-point.md) | The size probe reaches subscribers behind a mount point |
| [connectors-90](connectors-90-recreated-topic-unreported.md) | Unread messages that were deleted with their Kafka topic were not reported |
| [connectors-91](connectors-91-field-hides-tag.md) | One empty string hid a tag from every InfluxDB query |
| [connectors-92](connectors-92-recreated-topic-stalls.md) | A recreated Kafka topic stalled its source permanently |
| [connectors-93](connectors-93-stale-topic-id.md) | A recreated Kafka topic was appended twice while one broker had stale metadata |
| [connectors-94](connectors-94-deleted-topic-stops-others.md) | A deleted Kafka topic stopped the source's other topics |
| [connectors-95](connectors-95-drops-behind-a-small-window.md) | An MQTT 3.1.1 source at `maxBacklog` wrote no dead letter for dropped messages |
| [connectors-96](connectors-96-resubscription-fills-the-queue.md) | Each reconnection of an MQTT 3.1.1 source made Mosquitto drop live messages |
| [connectors-97](connectors-97-retained-messages-look-like-reuse.md) | Many retained messages turned off the filter of MQTT redeliveries |
| [connectors-100, -101, -104, -105](connectors-100-too-many-dimensions.md) | Tags from field names stalled emitters, and merged or doubled points |
| [connectors-102](connectors-102-self-refused-reconnection.md) | PostgreSQL streams that just fit the connection limit took turns |
| [connectors-103](connectors-103-reformatted-kafka-cluster.md) | Unread messages of a reformatted Kafka cluster were not reported |
| [connectors-106](connectors-106-redeliveries-beyond-the-window.md) | A restart of Mosquitto gives redeliveries to an MQTT 3.1.1 source new ids |
| [connectors-107](connectors-107-fetch-without-a-topic-id.md) | A Kafka source read a recreated topic at its old offset, and then again from the start |
| [connectors-110](connectors-110-repeated-undecodable-message.md) | A new undecodable MQTT message was dropped if an earlier one had its bytes |
| [connectors-111](connectors-111-repeated-hour-outside-identity.md) | An equal reading of the repeated hour was dropped unless `identity` had the time |
| [connectors-112](connectors-112-subscription-at-max-backlog.md) | At `maxBacklog`, an edit of an MQTT source's `topics` did not reach the broker |
| [connectors-113](connectors-113-leaderless-partition.md) | One Kafka partition without a leader stopped a source after an edit or a failover |
| [connectors-114](connectors-114-connection-limit-across-servers.md) | At PostgreSQL's connection limit, one server's busy streams starved another server's |
| [connectors-115](connectors-115-gated-drops.md) | Drops behind a large MQTT message got no dead letter |
| [connectors-116](connectors-116-redelivered-letter-decoded.md) | The change that corrected a schema gave undecodable MQTT messages a second id |
| [connectors-117](connectors-117-latest-offset-at-max-backlog.md) | With `start: latest`, a failover skipped messages of a Kafka topic that was added at `maxBacklog` |
| [connectors-118](connectors-118-returned-source-defers-filter.md) | An MQTT 3.1.1 source that returned to its ingestor missed 2 s of messages |
| [connectors-120](connectors-120-copy-of-an-undecodable-message.md) | Overlapping MQTT filters made two dead letters of one message |
| [connectors-121](connectors-121-oversized-fetch-reservations.md) | Kafka sources with slow sinks delayed another pipeline's source |
| [connectors-122](connectors-122-overlapping-filters-in-version-5.md) | An edit of an MQTT 3.1.1 source with overlapping filters gave readings a second id |
| [connectors-130](connectors-130-lost-session-with-overlapping-filters.md) | After a lost session, an MQTT 3.1.1 source with overlapping filters lost live messages |
| [connectors-131](connectors-131-third-disconnection.md) | Each edit of an MQTT 3.1.1 source with an idle overlapping filter disconnected three times |
| [console-1](console-1-late-refusal.md) | A late refusal erased the right token |
| [console-2](console-2-schema-order.md) | An edit reordered a schema, and the diff hid it |
| [console-3](console-3-discard-beyond-dialog.md) | Discard dropped more than its dialog stated |
| [console-4](console-4-discarded-records-delivered.md) | The records discarded at a paused stateless junction were delivered |
| [console-5](console-5-redirect-repeats-records.md) | A redirect out of order repeated everything delivered since the move |
| [console-7](console-7-review-counts-backlog-that-stays.md) | A review counted backlog as redirected that stayed behind |
| [console-8](console-8-added-again.md) | An emitter that was added again hid its predecessor's backlog |
| [console-9](console-9-outcome-of-apply.md) | The editor misreported the outcome of an Apply |
| [console-10](console-10-banner-blames-failures.md) | The banner blamed failures for what a filter dropped |
| [console-11](console-11-unavailable-preview.md) | An unavailable preview looked empty |
| [console-13](console-13-unlabelled-counts.md) | Counts did not say what they count |
| [console-14](console-14-stale-and-empty-data.md) | The console showed empty or stale data as current |
| [history-1](history-1-redirect-behind-another-emitter.md) | A redirect without allowReorder put a backlog behind another emitter's records |
| [history-2](history-2-leader-without-data-servers.md) | A leader that reached no data server kept the leadership |
| [history-3](history-3-unfenced-emitter.md) | A replaced emitter delivered through a pause and a discard |
| [history-4](history-4-stalled-checks.md) | Checks of stalled sinks blocked changes |
| [history-5](history-5-resumed-emitter.md) | A resumed server sent a redirected backlog behind newer records |
| [history-6](history-6-share-sent-again-after-expiry.md) | A request that waited for a full partition was stored twice in the others |
| [history-7](history-7-old-record-fills-log.md) | One record that waited for a former sink stopped the ingestor |
| [history-8](history-8-literal-headers.md) | An edit of a literal header applied to the records of earlier revisions |
| [history-9](history-9-edits-above-a-stalled-sink.md) | Edits above a stalled sink made every control leader lose its term |
| [history-10](history-10-waiting-shares-exhaust-heap.md) | Shares that waited for a full partition exhausted the heap |
| [history-11](history-11-wrong-server-quarantined.md) | A healthy server was quarantined in place of the one that was cut off |
| [history-12](history-12-frozen-ingest-time.md) | A corrected clock step froze the ingest time |
| [history-13](history-13-clock-step-expires-receipts.md) | A forward clock step expired recent receipts |
| [history-14](history-14-former-task-finishes-reprocess.md) | A former task finished a reprocessed backlog with the earlier filter |
| [history-15](history-15-leader-with-a-stalled-disk.md) | A control leader with a stalled disk kept the leadership |
| [history-16](history-16-primary-on-a-stalled-disk.md) | A log whose primary had a stalled disk stopped without an error |
| [history-18](history-18-delayed-request-after-a-revert.md) | A delayed request was stored again in a restored ingestor |
| [history-19](history-19-receipt-handover-pause.md) | Replacing an ingestor with many producers paused it for seconds |
| [history-21](history-21-rename-into-another-pipeline.md) | A new emitter overtook the backlog of an ingestor that had moved to another pipeline |
| [history-22](history-22-idle-split-completes-chained-window.md) | An idle split completed a chained window without a lagging record |
| [history-23](history-23-repartitioning-stalls-the-cluster.md) | Repartitioning an idle ingestor stalled every pipeline |
| [history-24](history-24-hold-outlives-control-majority.md) | A redirect's hold paused all flows of an emitter while the control majority was lost |
| [history-25](history-25-added-input-changes-backlog.md) | Connecting a second ingestor changes the windows of the earlier backlog |
| [history-26](history-26-added-input-mixes-revisions.md) | An ingestor that was added during a lag put new values into an old window |
| [history-27](history-27-added-input-evicts-state.md) | An ingestor that was added during a lag evicted state that the backlog needed |
| [history-28](history-28-window-leaves-under-later-revision.md) | A window of the earlier revision left through the new logic downstream |
| [history-29](history-29-removed-input-mixes-revisions.md) | The backlog of a removed input joined a window of a later revision |
| [history-30](history-30-overlapping-migration.md) | A redirect reordered a key that another emitter had gained first |
| [history-31](history-31-diamond-on-a-full-disk.md) | Two junctions with a common consumer waited for each other on a full disk |
| [history-32](history-32-backlog-of-a-shared-log.md) | The consumer of a log with many ingestors never caught up |
| [history-33](history-33-split-completes-chained-window.md) | An edit completed a chained window before the first window's lateness had passed |
| [history-34](history-34-skipped-follower-exceeds-its-budget.md) | A restart copied a whole backlog past a follower's disk budget |
| [history-35](history-35-leader-without-two-data-servers.md) | A leader that lost two of four data servers kept the leadership |
| [history-37](history-37-flush-releases-later-records.md) | An edit during a lag made a sort's later records dead letters |
| [history-38](history-38-later-records-reach-former-sink.md) | A late flush sent records of a later revision to the former sink |
| [history-39](history-39-exploded-copies-at-a-shared-sink.md) | Two routes behind an `explode` reordered a key at their sink |
| [history-40](history-40-narrowed-and-restored-input.md) | An emitter whose input was narrowed and restored overtook its sibling |
| [history-41](history-41-junction-reprocess-at-a-shared-sink.md) | A reprocess still reordered a key at a shared sink |
| [history-42](history-42-rename-skips-alignment.md) | After a rename, a backlog saw state that later logic had written |
| [history-43](history-43-clock-lead-hides-lag.md) | After a corrected clock step, a sort failed punctual records |
| [history-44](history-44-sibling-partition-owns-key.md) | After an edit, a window stopped waiting for a lagging partition |
| [history-45](history-45-redirect-onto-a-sink-in-use.md) | An emitter that joined a sink with `redirectBacklog` overtook that sink's emitter |
| [history-46](history-46-own-backlog-at-an-alias.md) | An emitter overtook its own backlog at a known alias of its sink |
| [history-47](history-47-sort-deadlocks-on-memory.md) | A lag deadlocked a sort on memory |
| [history-48](history-48-stalled-lanes-hold-all-bytes.md) | Stalled shared sinks delayed another pipeline's by 32 s |
| [history-50](history-50-kept-windows-are-overtaken.md) | With `keepWindows`, a rerouted key overtook its own held records |
| [history-51](history-51-rename-to-a-deleted-name.md) | An ingestor that was renamed to a deleted one's name did not get its receipts |
| [history-52](history-52-sink-rewired-around-a-sort.md) | A sink that was rewired around a shared `sort` lost or repeated the held records |
| [history-53](history-53-windows-of-two-copies.md) | Windows that two copies of one record closed were reordered where routes merged |
| [history-60](history-60-reconnected-state.md) | State that was reconnected to a `sort` saw unsorted records |
| [history-61](history-61-forced-change-downstream-is-awaited.md) | After a forced change behind a window, the healthy ingestor waited for the lost one |
| [history-62](history-62-filter-behind-a-sort-drops-held-records.md) | Moving a key between filters behind and around a `sort` lost or repeated the held records |
| [history-63](history-63-direct-record-overtakes-a-sorted-one.md) | A record overtakes its ingestor's held ones when a sink leaves a `sort` |
| [history-70](history-70-filter-selects-a-path.md) | A filter after the merge of a sorted and a direct path loses or repeats the held records |
| [history-71](history-71-path-added-in-another-change.md) | Adding or removing the path around a `sort` in a separate change loses or repeats the held records |
| [history-80](history-80-rest-of-a-discarded-window.md) | The rest of a split window was complete after an edit of `time` or a reverted removal |
| [history-90](history-90-needless-split-of-a-sort.md) | Edits that move no held record split a `sort` |
| [history-91](history-91-redirect-hides-a-rewired-sink.md) | With `redirectBacklog`, taking a sink or a key off a `sort` lost the held records |
| [history-92](history-92-complete-window-in-a-successor.md) | The rest of a split window was complete in another junction |
| [history-93](history-93-unrelated-backlog-stops-a-sink.md) | A sink that left a `sort` waited for another pipeline's paused emitter |
| [history-100](history-100-kept-sort-is-overtaken.md) | With `keepWindows`, an edit before a `sort` reordered a key |
| [history-101](history-101-redirect-splits-a-sort.md) | A redirect alone split a `sort` |
| [history-102](history-102-planning-behind-a-wide-sort.md) | Redirecting an emitter behind a `sort` of 350 ingestors took 6 s |
| [history-110](history-110-later-path-overtakes-a-kept-sort.md) | A path that a later change adds overtakes a kept `sort` |
| [history-111](history-111-redirect-off-a-shared-sink.md) | Moving a key around a `sort` while its emitter left a shared sink lost the held records |
| [K3](K3-cursor-fence.md) | A cursor's fence did not survive a failover of its log |
| [K4](K4-emitters-of-one-sink.md) | Two emitters of one sink reordered a key |
| [K6](K6-merged-points.md) | Late records, and readings of several channels, became one InfluxDB point |
| [K7](K7-forgotten-change-ids.md) | A change could commit again after a million later revisions |
| [K8](K8-window-order-across-ingestors.md) | The windows of a key with several ingestors were delivered out of order |
| [K9](K9-another-address.md) | A new address for the same sink let new records overtake the backlog |
| [K10](K10-postgres-corrections.md) | A replay reported success and corrected no PostgreSQL row |
| [K11](K11-influx-retry-gets-new-id.md) | A write that an InfluxDB client retries gets a second id |
| [K12](K12-table-wide-error.md) | An error of a whole PostgreSQL table made a valid record a dead letter |
| [K13](K13-small-backlog.md) | A log with a very small maxBacklog passed two backlogs a second |
| [K14](K14-costly-pipelines-delay-others.md) | Costly pipelines delay others |
| [K15](K15-overload-after-a-pause.md) | A paused server spread overload |
| [K16](K16-large-cluster.md) | A large cluster was slow after an election, and declared healthy servers down |
| [K17](K17-changes-miss-time-bounds.md) | Changes miss P9 and P11 |
| [K18](K18-changes-without-a-majority.md) | Flows waited for a control majority that was lost just after a commit |
| [K19](K19-heap-exhaustion-pauses-nothing.md) | A node that exhausted a server's heap was not paused |
| [K20](K20-shared-write-ahead-log.md) | One pipeline's writes got the requests of others refused |
| [K22](K22-undecodable-message-replay.md) | A message that an ingestor could not decode could not be replayed |
| [K23](K23-revoked-token-returns.md) | A server that started without a leader learned a revoked token again |
| [K24](K24-administrator-token.md) | There was no way to revoke the administrator token |
| [K25](K25-scoped-operator-reads-secrets.md) | A scoped operator could send any secret to any address |
| [K26](K26-intermittent-browser-tests.md) | The browser tests failed now and then |
| [K27](K27-two-intermittent-tests.md) | Two Java tests failed now and then |
| [K28](K28-window-checker-order.md) | A new ingestor's windows overtook those of a deleted one |
| [K29](K29-removed-step-discards-state.md) | Removing a stateful step discarded its state without `resetState` |
| [K30](K30-state-and-windows-across-a-change.md) | A lagging record saw later state, and a removed emitter missed held records |
| [K31](K31-discard-all-has-no-end.md) | `discard --all` dropped records that arrived after its question |
| [K33](K33-failover-of-a-wide-relay.md) | The failover of a wide relay stalled its consumers, and healthy sinks were disconnected |
| [K34](K34-simulator-gaps.md) | The simulator neither generated nor checked several promised cases |
| [K35](K35-contradictions-in-the-documents.md) | The documents contradicted each other |
| [leads-1](leads-1-chained-window-incomplete.md) | A chained window was marked complete without all its inputs |
| [leads-2](leads-2-copied-configuration-empties-servers.md) | The manual's replacement of a control server moved every server to an empty directory |
| [leads-3](leads-3-yaml-tag.md) | An unquoted expression lost its leading negation |
| [leads-4](leads-4-yaml-option-values.md) | Format options in a graph file changed silently |
| [leads-5](leads-5-successor-counts-as-second-feed.md) | A replaced ingestor's successor counted as a second feed of its windows |
| [leads-6](leads-6-rollback-past-a-rename.md) | A rollback past a rename reset a junction's state |
| [leads-7](leads-7-letters-after-a-rename.md) | Dead letters could not be replayed after a rename |
| [leads-8](leads-8-readded-emitter-keeps-old-token.md) | An emitter that was deleted and added with a new token stalled behind its backlog |
| [leads-9](leads-9-kafka-topic-checked-once.md) | The Kafka sink kept writing after its topic became unsafe |
| [leads-10](leads-10-null-correction.md) | A correction to null leaves the former value in InfluxDB |
| [leads-11](leads-11-discard-outside-scope.md) | A scoped operator's `discard --all` discarded another pipeline's junction |
| [leads-12](leads-12-empty-scope.md) | `token create --scope ,` made an unlimited token |
| [leads-13](leads-13-head-answers-200.md) | `HEAD` answered 200 on every `GET` route |
| [leads-14](leads-14-test-command-verdicts.md) | `penstock test` gave wrong verdicts |
| [leads-15](leads-15-export-corrupts-names.md) | `export` corrupted names with invisible characters |
| [leads-16](leads-16-trunc-and-null-membership.md) | `math.trunc` saturated at 2^63, and `in` did not fail on null |
| [leads-17](leads-17-replacement-drops-a-role.md) | A replaced control server lost its data role |
| [operator-1](operator-1-junction-reprocess-loses-records.md) | Reprocessing a stateless junction lost acknowledged records |
| [operator-2](operator-2-late-attempt-repeats-command.md) | An abandoned attempt of a purge deleted later dead letters |
| [operator-3](operator-3-discard-drops-more-than-stated.md) | "Discard 0 record(s)?" dropped 1,000 |
| [operator-4](operator-4-redirect-behind-its-own-emitter.md) | A redirect without --allow-reorder put a backlog behind later records |
| [operator-5, connectors-8](operator-5-echoed-secrets.md) | An echoed secret appeared in the status and in dead letters |
| [operator-6](operator-6-replay-omits-ingestor-after-rename.md) | After a rename, a replay omitted an ingestor and reported success |
| [operator-7](operator-7-replay-exceeds-rate.md) | `replay --rate 250` delivered 5,000 records in one second |
| [operator-8](operator-8-replay-passes-paused-junction.md) | A replay passed records through a paused junction |
| [operator-9](operator-9-leftover-rename.md) | A leftover `renamedFrom` blocked `revert` and `rollback` |
| [operator-10](operator-10-dead-letter-with-nan.md) | A dead letter with NaN or an infinity could not be replayed |
| [operator-11](operator-11-discard-all-of-removed-emitter.md) | `discard --all` of a removed emitter left its removed junction running |
| [operator-12](operator-12-pause-outlives-junction.md) | A consumer stayed stopped by a junction that no longer existed |
| [operator-13](operator-13-replay-at-slow-sink.md) | `replay` never got a large log entry through to a slow sink |
| [operator-14](operator-14-preview-misses-renamed-emitter.md) | The preview missed that a renamed emitter was silenced |
| [operator-15](operator-15-replay-changes-ids-after-rename.md) | After a rename, a replay gave known outputs new ids |
| [operator-16](operator-16-pause-lost-by-replacement.md) | A paused junction resumed when an edit gave it state |
| [operator-17](operator-17-dead-letter-loses-key.md) | A replayed dead letter had another key |
| [operator-18](operator-18-scopes-checked-on-another-plan.md) | A scoped operator could discard another pipeline's state |
| [operator-19](operator-19-time-until-full-ignores-disk.md) | `secondsUntilFull` was 1,069 just before the first refusal |
| [operator-20](operator-20-backlog-age-counts-idle-time.md) | A record that followed 30 s of silence was reported as 30 s old |
| [operator-21](operator-21-unconfirmed-sink.md) | A redirect asked about one sink and delivered to another |
| [operator-22](operator-22-name-passes-to-a-relay.md) | A backlog could not be repaired once a relay had its emitter's name |
| [operator-23](operator-23-lost-answer.md) | After a lost answer, a command committed twice or reported a false failure |
| [operator-24](operator-24-lost-junction-log.md) | A junction without a remaining replica dropped every later record |
| [operator-25](operator-25-forced-barrier-hides-a-lost-log.md) | A forced barrier reopened a lost partition |
| [operator-26](operator-26-replacement-waits-for-a-lost-log.md) | The replacement of a lost ingestor never delivered |
| [operator-27](operator-27-zones-after-undrain.md) | Logs kept two replicas in one zone after a drain had ended |
| [operator-28](operator-28-table-uploads-exhaust-the-heap.md) | Concurrent table uploads halted all control servers |
| [operator-29](operator-29-reprocess-after-route-edit.md) | A reprocess lost the records that a route edit gave to a sibling |
| [operator-30](operator-30-reprocess-mixes-revisions.md) | Reprocessing a stateful junction mixed two revisions in one record |
| [operator-31](operator-31-revert-skips-renamed-node.md) | `revert` undid half of a change whose new node had been renamed |
| [operator-32](operator-32-replay-after-a-move.md) | `replay` found no records after their partition had moved |
| [operator-33](operator-33-lost-ingestor-cannot-be-deleted.md) | An ingestor whose servers were all declared lost could not be deleted |
| [operator-34](operator-34-dead-letter-loses-ingest-time.md) | Each replay of a dead letter made a new point |
| [operator-35](operator-35-dead-letter-with-removed-field.md) | Dead letters could not be replayed once a field had left their node's input |
| [operator-36](operator-36-tables-evict-each-other.md) | Two large lookup tables of one flow evicted each other |
| [operator-37](operator-37-decommissioned-pin.md) | A pin to a decommissioned server blocked `rollback` |
| [operator-38](operator-38-drain-behind-a-down-server.md) | A drain stalled while the only server of another zone was down |
| [operator-39](operator-39-drain-to-a-full-server.md) | A drain stalled on a server without disk space |
| [operator-40](operator-40-letters-under-the-wrong-node.md) | A replay of dead letters skipped the junction that had failed |
| [operator-41](operator-41-discard-drops-another-consumers-letters.md) | `discard --all` lost the dead letters of records that another emitter had passed |
| [operator-42](operator-42-repairs-change-ids-after-rename.md) | After a rename, two repairs gave one output two ids |
| [operator-43](operator-43-windows-not-counted.md) | "Discard 0 record(s)?" dropped 100 windows |
| [operator-44](operator-44-reprocess-after-filter-edit.md) | A reprocess lost the records that an edit of two filters gave to a sibling |
| [operator-45](operator-45-commands-refused-by-earlier-servers.md) | Servers of 0.2.0 refused this release's commands |
| [operator-46](operator-46-reprocess-of-a-partly-delivered-entry.md) | A reprocess reordered a key at the start of the backlog |
| [operator-47](operator-47-redirect-after-an-idle-release.md) | A redirect reordered records that `idleTimeout` had released |
| [operator-48](operator-48-redirect-after-a-reroute.md) | A redirect missed its emitter's retired segment |
| [operator-49](operator-49-timeout-edit-changes-series.md) | An edit of an upgraded emitter's `timeout` moved its points to new series |
| [operator-50](operator-50-replay-omits-redirect-suffix.md) | A replay omitted the id suffix that a redirect had given |
| [operator-51](operator-51-revert-refused-after-upgrade.md) | Undoing a change of 0.2.0 that added state needed `resetState` |
| [operator-52](operator-52-discard-after-finalize.md) | `discard --all` lost dead letters of a backlog from before `finalize-upgrade` |
| [operator-53](operator-53-hashes-at-level-1.md) | A server of 0.2.0 that took over an MQTT source gave redeliveries new ids |
| [operator-54](operator-54-new-log-on-a-full-disk.md) | A change that placed a log on a full disk never became active |
| [operator-55](operator-55-table-uploads-time-out.md) | Concurrent uploads of large tables timed out |
| [operator-56](operator-56-dead-letters-keep-the-disk-full.md) | One failing record kept a full disk full |
| [operator-57](operator-57-forced-replacement-keeps-no-receipts.md) | A forced replacement of an ingestor kept no receipts |
| [operator-58](operator-58-gated-lanes-hold-loans.md) | Emitters behind closed gates delayed another pipeline by 2 s |
| [operator-59](operator-59-reprocess-after-lookup-edit.md) | A reprocess lost the records that two lookup tables had exchanged |
| [operator-60](operator-60-readded-emitter-headers.md) | A re-added emitter gave its literal headers to a backlog from 0.2.0 |
| [operator-61](operator-61-replay-after-suffix-edit.md) | A replay used the id suffixes of the current revision |
| [operator-62](operator-62-suffix-after-rename-and-move.md) | After a rename and a move, a reprocess and a replay used different names |
| [operator-63](operator-63-discarded-records-still-delivered.md) | The records discarded at a paused junction arrived in two more cases |
| [operator-64](operator-64-discard-outside-scopes.md) | A token with scopes dropped the records of another pipeline's emitter |
| [operator-65](operator-65-reprocess-in-a-diamond.md) | A reprocess lost records where a router's branches merge again |
| [operator-66](operator-66-equal-filters-of-two-ingestors.md) | A reprocess lost records where two ingestors had equal filters |
| [operator-67](operator-67-renamed-optional-field.md) | A reprocess or replay made a renamed optional field null |
| [operator-68](operator-68-discard-after-state-removal.md) | A discard promised to keep records, and dropped them |
| [operator-69](operator-69-reprocess-before-a-moved-emitter.md) | A reprocess sent new values to an emitter's former sink |
| [operator-70](operator-70-preview-of-an-upstream-backlog.md) | The plan of a move omitted the backlog at a stateful junction |
| [operator-71](operator-71-edit-during-an-apply.md) | The console answered "No changes." to an edit that undid its last change |
| [operator-72](operator-72-scoped-discard-loses-dead-letters.md) | A scoped discard lost the dead letters of records that another pipeline reads |
| [operator-73](operator-73-reprocess-into-an-open-window.md) | A reprocess added the values of two revisions in one window |
| [operator-74](operator-74-table-repair-stops-early.md) | A control server copied no table after one that did not fit |
| [operator-75](operator-75-discard-behind-held-records.md) | A discard behind a `sort` or `window` drops other records than it counts |
| [operator-76](operator-76-pause-of-a-replaced-junction.md) | Records passed a paused junction that an edit had given state |
| [operator-77](operator-77-upgrade-rereads-lookup-tables.md) | The upgrade read running lookup tables with new CSV rules |
| [operator-78](operator-78-rollback-past-a-reused-name.md) | A rollback past a reused name made the control replicas diverge |
| [operator-79](operator-79-mirror-gets-a-suffix.md) | After the upgrade, an upstream edit changed the ids of a mirror |
| [operator-85, operator-86 and operator-88](operator-85-refusals-of-an-alias.md) | Faults in the API's refusal of an alias |
| [operator-89](operator-89-one-sample-per-aliased-emitter.md) | With one paused server, a host rename of 40 emitters took 29 s |
| [operator-95](operator-95-plan-behind-a-sort.md) | An edit behind a `sort` with many emitters blocked all changes |
| [operator-100](operator-100-count-omits-a-former-ingestor.md) | A backlog count omitted the records of a deleted or disconnected ingestor |
| [operator-101](operator-101-redirect-headers.md) | A redirected backlog got other literal headers than its redirect had |
| [operator-102](operator-102-replay-after-restored-emitter.md) | The replay of a deleted and restored emitter used another emitter's ids |
| [operator-103](operator-103-replay-at-sink-of-another-emitter.md) | A replay reused the ids that another emitter had at the sink |
| [operator-104](operator-104-create-caches-in-an-archive.md) | `create-caches` failed in an unpacked archive |
| [operator-105](operator-105-checkpoint-without-an-extent.md) | A grown file was sent again if its checkpoint was older than 0.2.0 |
| [operator-106](operator-106-merge-suffix-of-a-replay.md) | A replay lost the suffixes of a merge |
| [operator-110](operator-110-replay-of-a-successor.md) | A replay gave equal outputs second ids |
| [operator-111](operator-111-second-redirect-headers.md) | A second redirect did not correct the headers of the first |
| [operator-112](operator-112-replay-after-rename-beside-new-emitter.md) | A replay gave second ids after one change renamed an emitter and added another at its sink |
| [order-1 to order-3](order-1-gaps-in-the-order-check.md) | Three more redirects were accepted out of order |
| [order-4](order-4-uses-before-the-upgrade.md) | A redirect ignored emitters that left the sink before `finalize-upgrade` |
| [order-5](order-5-stalled-loans.md) | Stalled sinks held the budget for large entries |
| [order-6](order-6-safe-redirect-refused.md) | A safe redirect was refused beside an emitter with other keys |
| [order-7](order-7-widened-input.md) | An emitter with a widened input overtook its sibling's backlog |
| [order-8](order-8-aliases-compared-as-text.md) | Known aliases of a sink were two sinks for ids and redirects |
| [order-9](order-9-held-rows-exhaust-the-heap.md) | An outage of a shared sink exhausted a server's heap |
| [order-10](order-10-sort-in-another-revision.md) | A `sort` in another revision turned off the order at a shared sink |
| [order-11](order-11-letters-of-a-backlog.md) | A replay ran dead letters through the former owner of their name |
| [order-12](order-12-missed-refusals.md) | `apply` missed changes that can reorder |
| [order-13](order-13-end-before-a-change.md) | A discard with `end` dropped later records after a change |
| [order-14](order-14-paused-junction-of-a-shared-sink.md) | A paused junction stops all emitters of a shared sink |
| [order-15](order-15-redirect-after-a-new-key.md) | A redirect reordered the former keys of a replaced ingestor |
| [order-16](order-16-unrecorded-use-after-a-rename.md) | Order-4 remained if the ingestor had been renamed |
| [order-17](order-17-stalled-lanes-take-the-budget.md) | A stalled shared sink delayed another pipeline's by over 40 s |
| [order-18](order-18-reprocess-at-a-shared-sink.md) | `reprocess` reordered a key at a shared sink |
| [order-19](order-19-letters-of-a-reprocess.md) | A renamed junction's letters from a reprocess could not be replayed |
| [review-1](review-1-returned-backlog.md) | A backlog that was redirected away and back was no longer awaited |
| [review-2](review-2-primary-without-memory.md) | A junction stopped without an error on a primary that could not load its state |
| [review-3](review-3-replay-shares-live-connection.md) | Live records waited behind a replay |
| [review-4](review-4-stale-disk-budget.md) | The dead-letter quota stayed small after disk space was freed |
| [simulator-1](simulator-1-emitter-waits-for-its-own-rows.md) | An emitter of a shared sink waited for its own rows for ever |
| [simulator-2](simulator-2-released-row-counts-as-a-copy.md) | A row from a `sort` let other emitters overtake a record |
| [simulator-3](simulator-3-sort-before-a-relay.md) | A later `sort` before a replicated relay turned off the order at a shared sink |
| [simulator-4](simulator-4-resume-misses-a-consumer.md) | `pause` and `resume` of a junction missed a consumer's backlog |
| [simulator-5](simulator-5-redirect-of-two-emitters.md) | An emitter overtook the backlog of another that was redirected with it |
| [simulator-6](simulator-6-discard-at-a-shared-sink.md) | After a discard, an emitter overtook another one's copies |
| [simulator-7](simulator-7-four-failing-seeds.md) | After a reprocess or a redirect, an emitter overtook another one |
| [simulator-9](simulator-9-shared-keys-under-lag.md) | Windows of shared keys went wrong during lags and edits |
| [simulator-20](simulator-20-reader-of-a-closed-subscription.md) | A reader waited on a closed subscription |
| [simulator-21](simulator-21-flush-waits-for-a-gate.md) | A junction that repeated a segment waited for ever |
| [simulator-22](simulator-22-full-logs-stall.md) | Merges of full logs advanced only at idle timeouts |
| [simulator-23](simulator-23-redirect-behind-a-repaired-copy.md) | A backlog was redirected behind an emitter that had discarded its copies |
| [simulator-24](simulator-24-gated-lanes-after-a-failover.md) | Gated lanes kept the feed budget after a failover |
| [simulator-25](simulator-25-sort-releases-before-a-flush.md) | A sort released records before a lagging input's earlier one |
| [simulator-26](simulator-26-concurrent-flushes-reorder-a-key.md) | Two concurrent flushes reordered a key |
| [simulator-27](simulator-27-wide-flush-exhausts-the-feed-budget.md) | A flush with 200 ingestors never started |
| [state-1](state-1-sweep-exceeds-entry.md) | A sliding window over 4,000 meters halted two servers |
| [state-2](state-2-sort-sweep-dead-letters.md) | `sort` before `state` turned valid readings into dead letters |
| [state-3](state-3-windows-share-one-record.md) | The windows of thousands of keys shared one record's limits in the next junction |
| [state-4](state-4-keep-windows-type-change.md) | `keepWindows` accepted a new type for an optional field, and held records lost its value |
| [state-5](state-5-exploded-copies-reordered.md) | The copies of an exploded record were reordered where routes merge |
| [state-6](state-6-sort-order-across-change.md) | `sort` released records out of order when an input lagged across a change |
| [state-7](state-7-reset-marks-window-complete.md) | After `resetState`, the rest of a split window was marked complete |
| [state-8](state-8-eviction-exceeds-entry.md) | Evicting large `deduplicate` keys halted two servers |
| [state-9](state-9-deduplicate-lagging-input.md) | `deduplicate` dropped records of a lagging input that were no duplicates |
| [state-10](state-10-null-int-comparison.md) | `==` and `!=` failed on a null `int` that met a `double` |
| [state-11](state-11-null-int-conversion.md) | `mean` of an optional `int` failed on null |
| [state-12](state-12-chained-windows-withheld.md) | A chained window withheld complete windows for `idleTimeout` |
| [state-13](state-13-extremum-of-list.md) | `math.greatest(a, b, c) > 253` was accepted and failed on every record |
| [state-14](state-14-one-record-exceeds-entry.md) | One record of 800 KB halted two servers |
| [state-15](state-15-deduplicate-history-blocked.md) | `deduplicate` filled the memory during a lag, and stayed blocked after it |
| [state-16](state-16-schema-edit-changed-semantics.md) | A new field at an ingestor made an unedited junction fail on null |
| [state-17](state-17-line-protocol-upgrade.md) | An upgrade changed the lines of an unchanged emitter |
| [state-18](state-18-chained-window-delayed-feed.md) | A chained window was complete without a feed that was behind in event time |
| [state-19](state-19-csv-titles.md) | Ordinary CSV titles were refused, and reordered records still skipped (state-20) |
| [state-31](state-31-event-time-of-the-wrong-feed.md) | A chained window was complete without a delayed feed |
| [state-34](state-34-restored-junction-changes-semantics.md) | A rollback past the deletion of a junction from 0.2.0 made `in` fail on null |
| [state-35](state-35-new-input-stops-eviction.md) | A new ingestor deadlocked a stateful junction's backlog |
| [state-36](state-36-paused-input-stops-others.md) | A paused input stopped a healthy one at that one's own next edit |
| [state-37](state-37-flush-overtakes-lagging-input.md) | A change made the backlog of a sort's lagging input dead letters |
| [state-38](state-38-sliding-window-credits-delayed-input.md) | A sliding window completed a chained window without a delayed input |
| [state-39](state-39-lagging-input-falls-below-its-epoch.md) | After an edit of one input, an edit of a sort made its held records dead letters |
| [state-40](state-40-sort-rewrites-held-records.md) | A sort wrote all held records of a key to its log with each batch |
| [state-50](state-50-sorted-record-takes-a-later-revision.md) | A sorted record passes the steps of a later revision |
| [storage-1](storage-1-full-control-disks.md) | Full control disks erased the graph, and the data servers then deleted their logs |
| [storage-2](storage-2-disk-share-deadlock.md) | A stateful junction never continued after the disk had filled |
| [storage-3](storage-3-positions-reused-after-declare-lost.md) | After `declare-lost`, new records were acknowledged and skipped |
| [storage-4](storage-4-tables-lost-in-disk-replacements.md) | Replacing control disks one at a time lost lookup tables |
| [storage-5](storage-5-gap-in-a-raft-log.md) | A gap in one Raft log stopped the control plane |
| [storage-6](storage-6-replay-of-a-repeated-resume.md) | The commands of release 0.1.0 replayed to another state |
| [storage-7](storage-7-discard-after-declared-loss.md) | After a declared loss, discard --all discarded nothing |
| [storage-8](storage-8-restored-barrier-skips-backlog.md) | A restored barrier made consumers skip the backlog of an intact log |
| [storage-9](storage-9-loss-before-finalization.md) | A junction that was lost before `finalize-upgrade` dropped every later record |
| [storage-10](storage-10-snapshot-over-a-longer-log.md) | A restored control server halted at its first start |
| [storage-11](storage-11-flowing-log-reported-as-stopped.md) | The status called a flowing pipeline stopped |
| [storage-20](storage-20-idle-primary-on-a-stalled-disk.md) | An idle primary on a stalled disk refused all records and stayed |
| [storage-21](storage-21-restored-state-catches-up.md) | A restored control state raised its generations until it admitted newer data servers |
| [storage-30](storage-30-reprocess-of-a-rerouted-window.md) | A reprocess added the records of another route to an open window |
| [storage-31](storage-31-backup-before-a-task-move.md) | A control backup from before an emitter's move was admitted, and the emitter stalled |
| [stress-1](stress-1-kafka-wrong-port.md) | A Kafka connector on a port of another protocol halted every data server |
| [stress-2](stress-2-subscription-memory.md) | A backlog in many input logs exhausted the heap |
| [stress-4](stress-4-slice-above-the-message-limit.md) | A slice above 96 MiB stopped the control plane at the next election |
| [stress-5](stress-5-segments-of-many-ingestors.md) | Edits of a filter with 350 ingestors above a stalled sink deposed the leaders |
| [stress-6](stress-6-wide-changes.md) | An edit of a relay with 140,000 flows deposed one leader after another |
| [stress-7](stress-7-large-draft.md) | A draft of a large graph file exhausted the heap |
| [stress-8](stress-8-large-mqtt-messages.md) | A few very large MQTT messages halted servers |
| [stress-10](stress-10-redirect-of-a-long-backlog.md) | A redirect of a very long backlog blocks all changes |
| [stress-20](stress-20-heartbeats-of-idle-ingestors.md) | A window over many idle ingestors kept servers busy |
| [stress-21](stress-21-record-waits-after-a-stall.md) | A record seemed to wait after its sink had recovered |

## Fixed in 0.2.0 and earlier

Bugs of the product, not of its tests.

| Bug | Found by | Fix |
| --- | --- | --- |
| An idle flow's cursor never passed its opening barrier. | Whole-cluster simulator, first 600 seeds | The lane reads its opening barrier while the gate is closed. |
| The windows of a partition that opened after another had passed a barrier were never flushed. | Whole-cluster simulator, first 600 seeds | A barrier flushes every epoch that its partition has used. |
| A reader that joined a subscription at its tail got no credit, because the entries before it belonged to a stalled or closed reader. A healthy sink could wait for a stalled one, or for ever. | Whole-cluster simulator, 2 of the first 100 seeds with a 2 KiB window. With the real 1 MiB window no seed had run out of credit. | A reader that waits at the tail returns all credit. |
| The output or the dead letters of one large request could exceed the 64 MiB of a log entry, or the heap. Every server that took the node over would have crashed. | Review | Slices and size limits, below. |
| Records and outputs computed from a buffered entry did not count towards the buffer's limit, and each stalled reader held a whole unread entry. | Review | They count, and an idle subscription closes. |
| Twenty subscriptions to 30 MB entries overflowed a session after a failover. Each reset made all of them ask again, so none progressed. | `OversizedInputTest` on two cores | A server publishes entries above 4 MiB at 64 MiB/s in all. |
| A batch that exhausted a budget of 512 MiB in `explode` blocked the event loop for over a second, so its junction failed over 110 times. | `OversizedInputTest` on a loaded machine | A budget of 192 MiB that also counts list elements. |
| A source that used a new producer id for each request grew every replica's heap for 7 days. | Review | Above 100,000 producers, idle ones expire after 5 minutes. |
| Concurrent HTTP requests could each decode to 128 MiB before any of it was reserved. No test. | Review | Three decoders at a time, and half the values per body. |
| One stalled sink filled a 128 MiB disk budget, and then every pipeline was refused. A log counts as full only when its entries spill, and each log upstream overshot by one write-ahead log. | `BackpressureTest` | A smaller write-ahead log, and room for eight overshoots. |
| A partition never received a barrier that an operator had force-activated, so it kept the old logic. | Review | The ingestor keeps forced barriers until a later one is in every partition. |
| A server that started without a control majority knew only the bootstrap token. | Review | It copies the servers and tokens of a peer. |
| `cluster add` gave a server of a local cluster TLS and no secrets directory. | Review, while writing `MembershipTest` | It takes both settings from an existing server. |
| Records of a request that straddled a schema change became dead letters, even if the change only removed an optional field. | Independent checker | They are converted where possible. |
| Those dead letters never reached the dead-letter log if the partition's server ran no task, because its slice lacked that log's location. | Independent checker, and the work on connectors | Partition primaries get the location. |
| A deleted ingestor's log could be removed with dead letters that it had acknowledged and not yet sent. No test. | Review | The acknowledgement waits for the dead-letter log. |
| A junction evicted expired state, and split idle windows, by the ingest time of its fastest inputs. A lagging or unreachable input then passed duplicates or restarted its totals. | Review; `LaggingInputTest` | A subscription reports its stream's head, and an input that has not reached it holds the time back. |
| A junction took a partition for idle when it had read all of the nearest log, although a stateful junction or replicated relay upstream was stalled. It then evicted entries that the delayed records needed. | Review; `LaggingInputTest` | Only an entry advances a partition's time. Idle partitions append heartbeats on request. |
| Beyond 16 MiB for one batch, dead letters lost their data. A checkpoint also put all unsent dead letters in one entry of unbounded size. | Review; `LargeFailureTest` | Failed rows stay in columns, and are logged and sent in parts of 1 MiB. |
| A new primary that was still recovering forwarded native requests to its predecessor, so a paused one delayed them until its session timed out. | Review; `NativeIngestTest` | An assigned primary never forwards. |
| The dead letters of a misspelled node id were an empty page. | Independent checker | 404 unless a revision has had the node. |
| A log that was created while the other servers were draining had one replica, and one bad disk then lost acknowledged records. | Whole-cluster simulator, 16 of 100,000 seeds; `PlacementTest` | A draining server takes a replica if no other can; see below. |
| With every data server draining, no node could be added, and a failed primary had no successor. | Whole-cluster simulator, 4 of 100,000 seeds; `PlacementTest` | A draining server becomes primary if no other can. |
| A lagging subscription that caught up with the buffer released its unread entries. If they exceeded the buffer's limit, the first was evicted, and its reader subscribed again for ever. | Whole-cluster simulator, 1 of 100,000 seeds, with a 4 KiB buffer; `FeedReaderTest` | The stream ends, and the entries stay until they are read or their readers are idle. |
| A log whose only replica lost its disk was served as empty. A log created before all data servers had registered had one replica. | Review; `EmptiedDiskTest`, `FailoverTest`, `PlacementTest` | See below. |
| After a declared loss of its only replica, a partition looked healthy, and the next edit reopened it with record ids from 0. | A manual run of the recovery procedure; `EmptiedDiskTest` | It shows an error and stays closed until the ingestor is replaced. |
| After a declared loss, the change that deleted an ingestor with a source never became active: the empty partition counted as new, and waited for a handover from itself. | Review; `EmptiedDiskTest` | A lost partition takes no handover. |
| A primary with a slow disk reported that it held a new log's first entry once its followers had committed it. After a crash before its own sync it counted as emptied, so with one disk that really was emptied the log waited for an operator. No record was lost. | Whole-cluster simulator, 7 of 100,008 seeds; `FailoverTest` | A primary reports itself as caught up only after its own sync. |
| Slicing by ranges copied the key column a second time, so keys counted twice towards the size limits, and a node held a batch that fitted. | `LargeFailureTest` | A slice's key is its own column again. |
| The first turn of a macro took 170 to 190 ms of processor time in a cold process, against 30 ms later. On a loaded machine each server in turn was declared silent. | `OversizedInputTest` at a load average of 60 | The compiler's thread first runs a macro, for 300 to 450 ms once. The first turn then took 34 to 52 ms. |
| An entry whose records were all filtered out before a window emitted idle windows under the previous record's origin. A diamond that merged them with that entry's records shifted those records' ids by one, so two outputs shared an id. | Review; `IdleWindowIdTest` | Such windows take the entry's own origin. |
| An edited `formatVersion` in `identity` failed the checksum, so the file was replaced as corrupt. | Review; `ServerConfigTest` | The version is checked before the checksum. |
| After a power loss, `penstock send` and the HTTP sites of `bench` waited 75 s for a connection that no longer existed. | `bench faults` on 13 machines: the stalled flows resumed after 75.1 to 75.5 s; `ApiClientTest` | An append times out after 2 s, then 4 s and 8 s. |
| The most advanced replica had an unreadable entry that no peer held, because it was uncommitted. The new primary tried to adopt it for ever. | Whole-cluster simulator, seed 55632 at `59ea3a0`; log simulator, seed 2279; `FailoverTest` | The replica discards that suffix and becomes untrusted. |
| A standby waited for the repair of an entry that was then released, so no repair came. As primary it never served. | Whole-cluster simulator, seed 98010 at `59ea3a0`; `StandbyTest` | It starts again from the release offset. |
| A new primary needed an unreadable entry that the only other holder had released and deleted. | Review; `FailoverTest` | It takes the highest release offset of its replicas. |
| A restarted server answered the leader's invitation before its ports were open, and so could get primaries while still starting. No test. | The leader's log after a power loss on 13 machines | It registers only once it has started. |
| A junction with a large state stopped for good when its log filled the disk: only a checkpoint releases entries, and the next one waited for eight times the state's size in new entries. | `bench keyed-state` on an 8 GiB disk, 3 of 4 runs; the cause was inferred, then reproduced in `StateLimitTest` | A log that is out of space checkpoints at once, and a large state does so more often. |
| Ratis answered a linearizable read on a leader with no followers. | `RatisConsensusTest` | See [consensus](consensus.md). |
| After a power loss of the whole cluster, a control server twice found its Raft state unreadable. | The independent promise check; an unsynced snapshot reproduces the symptom on an ext4 image | See [consensus](consensus.md). |
| A server that was cut off in one direction answered `/readyz` with 200. | The independent promise check; `ReadinessTest` | See [planned restarts](planned-restarts.md). |
| Log recovery found no records. | Log simulator | See [log storage](log-storage.md). |
| A dialer reset its healthy session with a server that held another's port. | A manual run | See [mesh](mesh.md). |
| `q && false` with a null `q` differed between the kernels and the interpreter. | `KernelDifferentialTest` | See [expression kernels](expression-kernels.md). |
| The cached start of the earliest minute overflowed in a timestamp codec. | A round-trip test | See [record formats](record-formats.md). |
| Following the anchors of removed nodes could overflow the leader's stack. | Review | See [control plane](control-plane.md). |
| A multi-partition request that failed halfway and then met a schema change or deletion was acknowledged with dead letters, or accepted in part. | The independent promise check | The verdict [stores the shares](ingest-protocol.md). |
| That fix made logs with the earlier form of a share unreadable. | Review | They are converted when read. |
| An MQTT source that was removed during a fault and added again gave messages new ids. A Kafka source stopped for good. | The independent promise check | A removed source keeps its logs until it has settled. |
| A Kafka ingestor that regained its source appended another ingestor's messages again, and a removed one could overwrite its final offsets. | Review | It continues after the group's final offsets, which are no longer overwritten. |
| Another partition emitted a key's split or idle windows, so later outputs overtook them. | The independent promise check | [Only the key's partition](keyed-state.md#which-barrier-splits-a-window) emits them. |
| A window that a flow outside the scope opened during a split was never emitted. | Reading the code for the previous bug | The epoch advances when the split starts. |
| A deposed primary's stale scan position skipped windows at a later barrier. | Review | A scan is named by its barrier. |
| A window over both text and numeric keys threw on the event loop. | Review | Validation refuses it. |
| Shortening `within` or `expireAfter` evicted state that a lagging partition still needed. | Review | Nothing is evicted while a partition has an older revision. |
| An HTTP sink's existing backlog never used more than 8 connections. | Measuring slow sinks | Lanes are resized without a drain. |
| Entries that only lagging readers needed kept their decoded records, beyond the memory limit. | Profiling `keyed-state` | The records are freed. |
| A junction that discarded a segment appended nothing until the closing barrier. A consumer that merged its log with its input log waited, which kept the input log at `maxBacklog`, so the barrier never arrived. | Whole-cluster simulator, 10 of 100,000 seeds; `DiscardedDiamondTest` | Discarded steps share one empty entry every 10 ms. An entry for each step would have no backpressure, because a discard ignores a full log. |
| A task opened a cursor that an earlier generation then finished, and the log released the rest of the stream. Only a later entry could reveal the gap, and a removed node's log has none. | Whole-cluster simulator, 1 of 100,000 seeds; `PublisherTest` | The primary tells a subscriber that it has released the stream's head, and the lane opens its cursor again. |

## Bounding what one request can cause

A request is one log entry of up to 48 MiB, and a junction can multiply it. Three options:

- **Split the request when it is appended.** A failover could keep a prefix, and the rest would get other record numbers
  and perhaps another revision. A receipt would need several ranges.
- **Split a node's output among entries.** Consumers merge logs by position, so the order in a diamond would depend on sizes.
- **Split the entry when it is read.** Each entry already has 2^20 positions below its own. Slices take those, so everything
  downstream sees entries of at most 160 KiB, and the partition's log and receipts do not change. This is the choice.

A slice can still be multiplied without bound, so a junction charges its allocations to a budget, retries with fewer
records, and fails those that do not fit. The charges depend only on the records, so all servers agree.

## Planted bugs

The first failing seed of the whole-cluster simulator, from `bin/test-planted-bugs`. Seeds shift whenever the code changes.

| Patch | With faults at random times | With faults aimed at changes and syncs | The same at `a7ba8e8` | Symptom |
| --- | --- | --- | --- | --- |
| `acknowledge-before-sync` | 339 | 4 | 3 | No convergence |
| `no-generation-check` | 6 | 1 | 2 | No convergence |
| `trust-restarted-replica` | 6 | 8 | 25 | No convergence |
| `reopen-before-activation` | none in 400 | 49 | 169 | P6: a record sent after new logic was visible has the old revision |
| `truncate-past-cursor` | 3 | 1 | 1 | No convergence |
| `merge-in-arrival-order` | 1 | 1 | 1 | Wrong first deliveries |

Reopening a gate early is visible only if one partition misses the commit while another has it, a window of
milliseconds. The simulator now injects faults when a server receives a preparation or a commit, and cuts the power just
after slowing every disk.

## A log created during a drain had one replica

Found by 16 of 100,000 simulator seeds at `cbd5073`: 14 never converged, and in 84280 and 92132 acknowledged records
never arrived. Two of three data servers were draining when a change created a log, and placement skipped draining
servers, so the log got one replica. That server's disk was then emptied, which the fault model allows. The first guess,
a standby that rebuilt its state without a checkpoint, was wrong: a trace showed the next generation serving an empty
log. Placement now prefers a draining server to a missing replica.

## Stalls of 75 s after a power loss

In both fault runs on 13 machines, the latency of a few flows fell by one second per second from 75 s, so their sources
had sent nothing until one moment. That was the write timeout of the command line's HTTP client: a machine that loses
power closes no connection. A killed process does, so no test on one machine could show it.

| `bench faults`, power loss of all 10 one-core data servers, one run each | Longest latency |
| --- | --- |
| Timeout of 75 s, 30,000 readings/s | 94 s; some servers were saturated before the fault |
| Timeout of 2 s, 15,000 readings/s | 17.7 s, of which 14.5 s passed until the last server had started |

## Telling an emptied disk from a new log

A restarted replica without entries has either lost its disk or crashed before its first write. Options:

- **Always wait.** A kill during the creation of a log would need an operator.
- **Give each disk an id.** That misses a backup from before the log's creation, and changes the stored control state.
- **Record in the control plane that a replica has stored an entry,** by removing it from the log's `founders`. This is
  the choice. It costs one consensus entry for each batch of new logs, and only a log with one replica waits for it.

## Open

| Finding | Found by |
| --- | --- |
| Deleting a graph of about 1,000 ingestors in one change collapsed the control plane on 1,000 machines. The [fix](control-plane-scale.md) has run only in the simulator and on one machine. | `thousand` |
| After an election on 1,000 machines, changes took 8 to 14 s to become active, which misses P7. | `thousand` |
| On 80 two-core machines at full load, overload spread after one server's pause in two of three runs, with delays of 21 and 105 s. In both, a server was saturated before the fault; in the worse one, ten others were declared silent. Receive buffers were full, and collection took up to 30% of a core. Whether standby connections or the compiler's lower priority make it worse than the earlier 16 s was not isolated. Next: limit admitted requests by their waiting time, and keep heartbeats from queueing behind them. | `redwater` |
| In `acceptance`, either under 80 or over 400 flows exceed P9's bound. Alternating runs gave 61, 75 and 478 at `0eb1e09`, and 436, 31 and 434 at `bc2662e`; the high counts came with a killed `data-1`. | `acceptance` |
| With servers up to 98% busy, a record in a change's scope waited 10.5 s outside any fault. Not diagnosed. | The same run |
| `OversizedInputTest.keepsTheDeadLettersOfALargeRequest` failed once on two cores of a shared machine. | The release check |
| `NativeIngestTest.followsPlannedMovesWithoutARetry` fails intermittently: 30 quick moves caused two retries instead of none. Every record was appended once and in order. Not diagnosed. | The test suite |
| A killed stateful primary with 10,000 keys stalls its flows for 558 to 626 ms, against 313 to 548 ms at `0eb1e09`. The cause is not isolated. | `keyed-state` |
| Up to 99 of 1,000 stub servers are declared down at a cold start. | The control-plane benchmark |
| Two emitters that one revision feeds have no common order at one destination (P8). | The independent promise check |
| `WindowChecker` orders windows of two ingestors across a replaced emitter, which P8 does not promise. | Simulator seed 11475 at `441c39f` |
| Six kinds of costly pipeline exceed P12's bound, and a server that receives a replica from balancing shows `recovering`. A 30-minute run before the [partition limits](partition-limits.md) and the fix for their deletion also violated P7, with delays of 158 s. | `hostile` |

## Release checks

| Check | Commit | Result |
| --- | --- | --- |
| 100,008 simulator seeds | `dc0f00f` | Seven never converged, for one cause. |
| 100,000 simulator seeds | `1db8359` | All pass. |
| 9 data and 3 control servers in 3 zones, 21 minutes, 25M readings, 1,834 changes: power losses of servers, zones and the whole cluster, partitions, pauses, slow and emptied disks, a clock step, a replaced machine | `dc0f00f` | `bench faults` passes. The time bounds of P7, P9 and P11 are exceeded; the longest stall is 21 s, after the whole cluster lost power. |
| The independent check in that run, with connectors and repairs, 730,000 records | `dc0f00f` | Fails, with 107 cases of the documented limits for late requests and re-added MQTT ingestors. Nothing else. |
| Both again, for 8.5 minutes, without a replaced machine or a clock step | `1db8359` | `bench faults` passes, with P9 and P11 exceeded and a longest stall of 28 s. The independent check fails with 7 late records that became dead letters. Nothing else. |
| `bench soak`: an hour, 3,600 changes and random faults on a shared machine | `dc0f00f` | Passes, and reports every resource and the latency as flat. A control server's live heap still rose from 23 to 39 MiB, as expected while the history fills to 10,000 revisions. |
| The independent check on one machine: 5 minutes, 20 faults, 176,000 records | `bc2662e` | Passes, time bounds included. |
| 25,000 simulator seeds | `bc2662e` | All pass. |
| 12 servers in 3 zones, 20 minutes, 60M readings, with the faults of the first such run | `bc2662e` | `bench faults` passes, with P7, P9 and P11 exceeded 13, 57 and 176 times. The longest stall is 218 s; its sinks stall for 240 s while emitters move. |
| The independent check in that run: 4,930 changes, 704,000 records | `bc2662e` | Fails, with one unexpected 409 and no lost record. P7 holds; P9 and P11 do not. |
| `bench soak`: an hour, 3,600 changes | `bc2662e` | Passes, with P9 exceeded 3 times and P11 once. It reports everything as flat, but a control server's live heap rose from 24 to 35 MiB. |
