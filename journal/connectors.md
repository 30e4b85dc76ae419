# Kafka, MQTT and PostgreSQL

## Appending a source's message once

A failover changes batch boundaries, an old primary may resume, and one batch feeds several partitions.

| Option | Outcome |
| --- | --- |
| A producer per topic-partition in every partition, with the last offset as its sequence | Rejected on paper. `previousSequence` detects a gap but not an overlap: offsets 11-20 from an old primary pass after the new one has appended 11-15. |
| The same, with each partition dropping the rows at or below its offset | Rejected on paper. A message's partition depends on how it decodes. If the schema changes between two attempts, each partition can pass the message believing that another has it. |
| Partition 0 commits offsets, identities, dead letters and the other partitions' rows in one entry, then forwards those rows | Chosen. The log's fencing stops an old primary, boundaries are fixed once committed, and MQTT uses the same path. Rows for other partitions are written twice. |

MQTT identities are 128-bit hashes in a replicated ring of 131,072 slots (2 MiB). With 64 bits, 10^12 readings would have
about a 1% chance of dropping a distinct one. Only the primary indexes the ring.

A forwarded share waits for the barrier under whose schema it was decoded. Otherwise a partition that is one barrier behind
would turn valid rows into dead letters.

## Assumptions checked against each system's documentation

| Source | Finding | Consequence |
| --- | --- | --- |
| `KafkaConsumer` Javadoc | Offsets may be stored with the results; `assign` disables group coordination. | No rebalance on failover. The group's offsets are informative. |
| `OutOfOrderSequenceException` Javadoc, `delivery.timeout.ms` | Continuing with an idempotent producer after a failed batch can reorder. | No expiry, one request in flight, and a failure closes the producer. |
| `KafkaProducer.close` Javadoc | It may be called in a callback, and nothing more is sent. | That is where it is closed. |
| MQTT 5, 4.4 and 4.9 | Messages are sent again only on a reconnection; Receive Maximum bounds those in flight. | Every failure ends the connection. Mosquitto breaks the second rule; see below. |
| HiveMQ client, issues 429 and 539 | A message with no registered flow is acknowledged and dropped. | A global flow is registered before connecting, and disposed only after the disconnection. |
| `mosquitto.conf(5)` | `message_size_limit` gives "implementation specific error" in 5, and a plain PUBACK in 3.1.1. | **Mismatch, fixed:** that code was retried for ever; it is now a rejection. The manual is outdated; see the third check. The 3.1.1 loss is documented. |
| `mosquitto.conf(5)` | 1000 queued messages by default; saved every 1800 s. | Documented. The test stops Mosquitto with SIGTERM, and kills Kafka. |
| TimescaleDB manual | A hypertable's unique index must have the partitioning columns. | `ON CONFLICT (_id)` would fail, so the target comes from the catalog. Tested on a partitioned table, not on TimescaleDB. |
| PostgreSQL `INSERT` manual | `ON CONFLICT` needs SELECT on its columns, and cannot use a deferrable index. | Both are checked at prepare. |

## A second, independent check

| Source opened | Checked | Result |
| --- | --- | --- |
| HiveMQ client: `MqttOutgoingQosHandler`, `MqttTopicAliasAutoMapping` | A message above the broker's Maximum Packet Size | **Mismatch, fixed.** The client assigns a topic alias before encoding fails, and then sends that alias without a topic name. For a reused alias, the broker would publish to the previous topic and acknowledge. `Mqtt5LinkTest` showed the empty name against a mock broker; aliases are now disabled. The cost in throughput was not measured. |
| HiveMQ client: `MqttIncomingQosHandler` | Acknowledgements after a disconnection | None is sent on a later connection. |
| MQTT 3.1.1, 4.6, and the conformance statements of 3.1.1 and 5, as quoted by third parties | Order, QoS, authorization | Order is per publisher, topic and QoS; QoS is never raised; 3.1.1 may acknowledge an unauthorized publish. Documented. |
| Mosquitto's `mosquitto.conf` | Queues, sizes, session expiry | The defaults match. "The session never expires" was too strong; corrected. |
| Kafka: `ProducerConfig`, `TopicConfig`, `LogTruncationException` | `acks=all`, expiry, compaction, truncation | The producer's settings match. Stored offsets have no leader epoch, so a truncation between two connections can go unnoticed. Documented, with the topic settings. |
| Kafka pull requests 20358 and 20285 | A batch above the topic's limit | Older clients split it for ever. Both fixes were merged in 2025; the connector waits for callbacks, not for `flush`. |
| PostgreSQL's `COPY` reference (an old version) | CSV nulls, empty strings, line breaks, `\.` | The encoder matches. Every line starts with `_id`, so none is the end marker. |
| PostgreSQL's `ON CONFLICT` commit message; `CREATE TABLE` as quoted by third parties | Conflicts, unlogged tables | An existing row is never updated, so a replay cannot correct it. Documented, with unlogged tables. |

The next section replaces most of these notes with fixes.

## Changes, replacement and refusals

| Problem | Options | Choice |
| --- | --- | --- |
| A share reaches its partition after a barrier that changes the schema | Storing each message's bytes in the share and decoding again: the new schema can refuse a message of which partition 0 already has other rows, and a deleted ingestor has no schema. Letting the barrier wait for the shares: a message has one revision. | The barrier waits. Unlike the wait for HTTP requests it has no timeout, since shares are durable and bounded, and activation needs partition 0 anyway. |
| A replacement appends the last second again | A final offset commit alone fails with the primary or the broker. Offsets in the control plane would put 3 MiB of MQTT hashes in consensus. | The new partition 0 copies the state before its first barrier, while the change keeps the old log alive. A final commit covers deleting and adding in two changes, and Kafka's offset metadata shows whether it happened. |
| An independent check deleted an MQTT source during a failover and added it later: 32 readings had two ids | The live connection acknowledged at its close, and a new primary has none. Keeping deleted sources' hashes for ever would drop messages that are published again on purpose. | Whichever primary holds the deleting barrier connects once more, acknowledges the redeliveries in its ring, and only then reports the barrier. |
| A paused Kafka primary resumed and overwrote the final offsets, so the next ingestor refused the group | The contract test found it. Kafka has no conditional commit outside a group's generation. | A commit needs a submission from the last second that has become durable. |
| An appended MQTT message is redelivered under a schema that refuses it, or after 131,072 readings | A larger ring of identities bounds neither. | A second ring of 65,536 message hashes, consulted before decoding. |
| An MQTT 5 broker refuses one message and accepts the next | No pipelined publisher can take the later one back. | One message in flight per key. |
| A recreated Kafka topic is read from the old offset, then from 0 | Describing the topics for every poll adds a round trip. | The ids are checked only after the consumer's metadata has changed. |
| A change of `format` or `options` was active before the source had it | | Both are part of the ingestor's signature. |

## Keeping a removed source

On real machines, the independent check deleted an MQTT ingestor during a fault and added it again later. The deletion
gave its last acknowledgements 2 s, because activation waited for them, and the redeliveries got new ids. `RemovedSourceTest`
reproduces it by killing Mosquitto with 3,000 unsaved acknowledgements: the sink received 6,001 ids for 3,001 readings, in both
protocol versions, and also after an edit that only removed `source`. Kafka could not duplicate, because a group without
final offsets is refused, but the new ingestor then needed an operator.

| Option | Outcome |
| --- | --- |
| No timeout before the activation | Rejected on paper: an unreachable broker would block the change (P7). |
| Keep the log until the broker has the acknowledgements, and make a later source wait for that | Rejected on paper. An ingestor is often deleted because its address or credentials no longer work. |
| The same, but a later source copies the offsets and hashes instead of waiting | Passed the new test. The contract test then failed on a case that had been documented as a limit: a publisher's repetition was queued behind unread messages, where PUBACKs, which must be in order, cannot remove it. |
| Never acknowledge, and keep the log until there is a successor | Simplest, but every deleted MQTT ingestor would need an operator command to free its logs. |
| The third option, with the identities kept for 24 hours after the acknowledgement | Chosen. Readings that are published again on purpose are dropped meanwhile, unless the source is abandoned. |

The control state has one `RemovedSource` for each removal. It replaces three mechanisms: the copy before a replacement's
first barrier, the delayed report of a deleting barrier, and three attempts after an edit. A successor reads nothing until
the release is committed, so a repeated copy is harmless. The leader puts the subscriptions in a new command, because
replaying old commands under the new rule would bring back logs that were already deleted.

The check of a source created a session and then ended it with a clean start. If it outlasted its timeout, that could end the
session of the source, which had started meanwhile. MQTT 5 now ends the session in the DISCONNECT of the same connection.
3.1.1 has no such packet, so the check uses one fixed client id and leaves its empty session.

## A third check, against source code

Sources: Kafka's trunk of October 2024 (the client in use is 4.4.0), Mosquitto 1.6.15 to 2.0.20, the HiveMQ client,
PostgreSQL's master of August 2026, and TimescaleDB 2.17 and its main branch. `MosquittoTest` reproduced the three mismatches
against Mosquitto 2.0.11 before their fixes.

| Assumption | Source | Result |
| --- | --- | --- |
| A clean start under a random client id affects no session | Mosquitto `handle_connect.c` | **Mismatch, fixed.** With `use_username_as_clientid`, the check of a source discarded its queued messages. It now requests a persistent session, and ends only one that it created. If such a check outlasts its timeout, it can still end a new source's session; the source reports that gap. |
| "Not authorized" under a random client id means wrong credentials | The same, and `dynamic-security/auth.c` | **Mismatch, fixed.** `clientid_prefixes` and users bound to one id made a valid source fail. A refusal is now confirmed under the source's id. |
| `message_size_limit` gives reason code 0x83 | Mosquitto `handle_publish.c`, HiveMQ `Mqtt5PubAckDecoder` | **Mismatch, fixed.** Since 2.0.6 it is 0x95, which is invalid in a PUBACK. The client disconnected and the record was retried without limit. That disconnection is now a rejection. |
| Reason code 0x83 means an invalid message | RabbitMQ pull requests 9034 and 15075 | RabbitMQ also sends it when a queue refuses a message. Documented. |
| Reason code 0x10 means no subscriber | MQTT 5 as quoted by third parties; Mosquitto `subs.c` and change log; VerneMQ issue 1681 | True on 2.0.11, tested. It is optional, and 2.0.19 sends it for delivered messages. Documented. |
| Only stored retained messages are skipped | MQTT-3.3.1-9 as quoted by third parties; Mosquitto `subs.c`, `handle_subscribe.c` | True in both versions, tested. |
| The topic check passes on one broker, and without `DescribeConfigs` | Kafka `ConfigHelper`, `AuthHelper` | True. Run once on 4.4.0 with an authorizer: a sink with only `Write`, a source with only `Read`, and an automatically created topic. |
| `min.insync.replicas=1` lets a write depend on one broker | Kafka `Partition`, `ServerLogConfigs` | True once the other replicas lag. It is Kafka's default, so a replicated topic with default settings is held back. Kept, and documented. |
| The key deserializer sees metadata updates | Kafka `ClassicKafkaConsumer`, `Metadata` | True. The contract test covers a topic with a new id. |
| Offsets can be committed without joining; a reset clears the metadata; final offsets persist | Kafka `OffsetMetadataManager`, `ConsumerGroupCommand`, `GroupCoordinatorConfig` | The first two are true. Offsets expire after 7 days. Documented. |
| A direct COPY equals the INSERT | PostgreSQL `copy.sgml`, `copy.c`, `rewriteHandler.c` | Row-level security gives 0A000, which falls back. COPY ignores rules, but the first chunk's `ON CONFLICT` already fails on them. |
| A user may end its own sessions; `pg_partition_tree` takes any table | PostgreSQL `signalfuncs.c`, `partitionfuncs.c` | True. The function needs version 12. Documented. |
| An `UNLOGGED` table loses rows | PostgreSQL commit e2bab2d7920 | Before version 18, an `UNLOGGED` parent can have logged partitions. It is still refused. |
| A hypertable takes a direct COPY safely | TimescaleDB `copy.c`, `hypertable.c`, change log | Before 2.23 its `ts_insert_blocker` trigger makes every chunk staged. Later, a unique index disables direct compression. A single `UNLOGGED` chunk is not detected. Not run on TimescaleDB. |

Not confirmed: that every broker starts its redeliveries within 2 s of answering requests, on which a removed source relies, and that
Kafka-compatible services implement `DescribeConfigs`.

## Bugs found

- With BoringSSL, as in the server, the status for a refused certificate said only "General OpenSslEngine problem". It now
  includes the causes, and the tests run with that provider.
- The benchmark's backlog of 100,000 messages showed that Mosquitto 2.0.11 exceeds a Receive Maximum of 8192, upon which the
  client disconnects, repeatedly. The fault tests' light load had passed. The source now sets none, and blocks its own I/O
  thread instead. The contract test has a backlog of 70,000 and counts the connections.
- An independent check found 20 inversions in 1,000 rows of one key with different sizes: COPY filled free space in earlier
  pages of the staging table, and the INSERT had no ORDER BY. The contract test's rows were all of one size.
- Reading the slice code showed that a partition's primary was not told where the dead-letter log is, unless a task on the
  same server used that log.

## Throughput

`ConnectorBenchmark`: 115-byte JSON readings with skewed keys, loopback, no TLS. It measures the connector without the
replicated log. The bare client neither encodes nor decodes, and the bare MQTT client keeps no order per key. Three runs on
an idle 32-core AMD EPYC, each with a warm-up and two alternating rounds (`-Dbenchmark.roundCount=2`).

The current figures, measured alternately with `553209e`, which precedes the PostgreSQL row-order fix and the MQTT fixes:

| Connector | Bare, records/s | Connector, records/s | Median ratio | Range | `553209e` |
| --- | --- | --- | --- | --- | --- |
| Kafka sink | 1.23-1.43M | 1.11-1.39M | 1.04 | 0.77-1.10 | 0.82 (0.75-0.98) |
| Kafka source | 2.01-3.12M | 2.09-3.04M | 1.07 | 0.88-1.18 | 0.93 (0.76-1.12) |
| MQTT 5 sink | 60-72k | 56-77k | 0.96 | 0.81-1.07 | 0.81 (0.75-0.94) |
| MQTT 5 source | 82-113k | 87-122k | 0.99 | 0.91-1.48 | 1.06 (0.78-1.26) |
| PostgreSQL, against a plain COPY | 258-314k | 231-283k | 0.91 | 0.79-1.03 | 1.01 (0.87-1.16) |
| PostgreSQL, against COPY with `ON CONFLICT` | 138-164k | 234-295k | 1.78 | 1.50-2.05 | 1.89 (1.76-2.22) |

Every pair of ranges overlaps, so these runs show neither a gain nor a regression. The figures from when the designs were chosen:

| Connector | Bare, records/s | Connector, records/s | Median ratio | Range |
| --- | --- | --- | --- | --- |
| Kafka sink | 1.34-1.48M | 1.14-1.35M | 0.88 | 0.81-0.99 |
| Kafka source | 2.64-3.41M | 2.87-3.22M | 0.96 | 0.89-1.15 |
| The same, polling one round ahead instead of two | 2.54-3.58M | 1.18-2.99M | 0.74 | 0.33-0.97 |
| MQTT 5 sink | 70-74k | 60-65k | 0.85 | 0.82-0.90 |
| The same, releasing keys first in, first out | 66-76k | 45-49k | 0.66 | 0.59-0.74 |
| MQTT 5 source | 102-121k | 98-112k | 0.98 | 0.88-1.06 |
| PostgreSQL, against a plain COPY, which fails on a duplicate | 272-316k | 256-301k | 0.93 | 0.81-1.00 |
| PostgreSQL, against COPY with `ON CONFLICT` | 142-161k | 212-305k | 1.86 | 1.31-2.14 |

- **Kafka source.** The polling thread is the limit, and it was idle during each hand-over. Earlier steps, at a load average
  above 100, were within the noise: one thread 0.59, a polling thread 0.55, parallel decoding 0.60. The connector uses
  several cores to match the bare client's one, and does not copy keys.
- **Kafka sink.** On the loaded machine, encoding on a second thread with larger chunks took it from 0.65 to 0.89.
- **MQTT sink.** With one message in flight per key, the busiest key (7.5% of the records) needs a round trip for each. In
  FIFO order it waited behind 1,000 others and then finished alone. Sending it first, with a window of the chunk's size
  divided by its count, overlaps the two. A single key is still limited to one record per round trip.
- **PostgreSQL.** Staging every chunk gave 0.54 of a plain COPY, on the loaded machine. A direct COPY was first rejected
  because a paused server would hold locks on its ids; the successor now ends that session after a lock timeout of 500 ms.
  Tables with a trigger or without `_revision`, and records with `bytes`, are still staged. With the staged rows numbered
  and sorted, three rounds on the loaded machine gave 0.80 to 0.93 of a plain COPY.

## The contract test's duration

95 s at a load average of about 100, and 317 s when confined to two cores that other work also used.
