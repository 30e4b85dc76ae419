# Which of the remaining bugs are limits of their protocols

Twelve bugs had a proof that no fix exists. A reader who wrote none of them tried to refute each. A proof stands if two histories give
Penstock the same observations and need different outputs. It falls if the information exists, however costly the fix is.

The attempts are arguments from the code and the protocols' documents. No fix was built, and nothing was measured. The MQTT statements were
checked against quotations of the standards.

| Bug | Verdict | Manual |
| --- | --- | --- |
| K11 | Stands | formats.md, "InfluxDB clients" |
| leads-10 | Stands | formats.md, "Tags" |
| operator-50 | Stands, but the wrong id has become a refusal | repair.md, "Ids of repaired records" |
| operator-57 | Stands | protocol.md, "HTTP" |
| connectors-37, -86 | Stand | connectors.md, "Limits of MQTT" |
| connectors-96 | Stands for MQTT 3.1.1; Mosquitto alone allows more | connectors.md, "Subscriptions" |
| clients-20 | Stands | formats.md, the paragraph on `--growing` |
| clients-11 | Stands for bare numbers. **Falls** for the InfluxDB endpoints | protocol.md, "HTTP" |
| state-36 | Stands for the keys of the backlog. **Falls** for other keys | graph.md, the paragraph on shared state |
| operator-75 for windows | **Falls** | |
| connectors-106 | **Falls** | |

What falls remains a known bug.

## Proofs that stand

**[K11](K11-influx-retry-gets-new-id.md).**
- *Find a mark of a retry.* InfluxDB's write API requires no request id, and its trace header is optional.
- *Treat only an undelivered answer as a reason for a retry.* A proxy acknowledges the answer's bytes and can still lose it.
- *Drop a point that equals the latest one of its series and time,* as InfluxDB in effect does. A, B, A defeats it. So does a line without a
  timestamp, which gets a new time at each attempt; there the proof's `deduplicate` step does not help either.

**[leads-10](leads-10-null-correction.md).**
- *Overwrite the whole point.* InfluxDB documents a union of the old and new field sets.
- *Delete first.* A replay does know that it corrects, contrary to the proof, but a source's own correction does not. Deletion is also another
  API, which Telegraf and other receivers of line protocol lack.
- *Write a declared substitute for null.* That is another value, and a `set` step can already write it.

**[operator-50](operator-50-replay-omits-redirect-suffix.md).**
- *Derive the suffix from the audit record of 0.2.0.* That has the node, revision and destination, but not the suffix.
- *Ask.* The proof shows that the suffix is unknown, not that a replay must guess. With S9 it asks: `IdPeriodReader` ends its periods at an
  earlier release's edit of `sink` or `inputs`, and reads no record of a redirect, so old and new redirects take one path.
  `ConfirmedCommandTest.replaysWithTheSuffixThatARedirectHasGiven` covers a new redirect. The expected failure in `FirstLevelRedirectTest` was deleted with
  the ranges that it counted, and no test replays after a redirect of 0.2.0.

**[operator-57](operator-57-forced-replacement-keeps-no-receipts.md).**
- *Derive the id from the producer id and sequence.* The two attempts run under different revisions, so one id would have two contents (P4),
  and a stateful junction would still count both.
- *Accept the retry, and hold it until the old log answers.* If that log never returns, one history needs its delivery and the other forbids it.
- *Refuse only retries.* An HTTP request does not say that it is one, and the producer's later requests would wait behind it (P8).

**[connectors-37](connectors-37-first-failover-after-upgrade.md).**
- *Use the upgrade with all servers stopped.* The old release can still die between an append and its acknowledgement.
- *Match the hash alone under `redelivery: drop`.* A healthy broker sets DUP on a new, equal message that was in flight. That loses it without
  the reuse of a packet id, which is the only loss that `drop` declares.
- *Count the stored hashes to find their packet ids.* Retained messages use ids too, and the standard prescribes no order of ids.

**[connectors-86](connectors-86-expired-message-among-redeliveries.md).**
- *Wait for the next message without a timeout.* If none comes, new messages that the broker has acknowledged to their publisher are never delivered.
- *Probe with another topic.* That needs the right to publish, or a retained message.
- *Store each message's expiry,* which MQTT 5 forwards (MQTT-3.3.2-6). The proof misses this: its two tests differ in their first connection.
  It is repaired by giving the messages of the reuse test an expiry too. The rule would then exchange these duplicates for a much rarer loss.
- *Drop every matching prefix under `drop`.* That widens the declared loss, and `drop` is a default.

**[connectors-96](connectors-96-resubscription-fills-the-queue.md).**
- *Repeat the identical subscription.* The broker must send the retained messages again (MQTT-3.8.4-3).
- *Subscribe at QoS 0 first, or to `$share`.* The first downgrades live messages. The second is not in 3.1.1, and is a second subscription.
- *Infer the session's age from a packet id.* That works only if some message arrives. An idle session sends the same bytes with and without its filter.
- *Subscribe over MQTT 5.* That worked at Mosquitto in 0.3.0, and S13 deletes it. So a stored source there can again lose a message that 0.3.0
  kept, until it sets `resubscribe: false`. That part is a decision, and no impossibility.

**[clients-20](clients-20-unfinished-last-line.md).**
- *Judge by the earlier lines, which all have a line end.* So do those of a finished RFC 4180 file.
- *Judge by growth since the last run.* A file can grow and then be finished without a line end.
- *Refuse the file until a flag settles it.* That is sound, but S15 defines the end of the input as the end of a record.

## Proofs that fall

**[clients-11](clients-11-nanoseconds-near-1970.md), for `/write` and `/api/v2/write`.** A bare number in JSON or CSV has no unit, so that part stands.
But InfluxDB defines nanoseconds as the default of both endpoints, and detects the unit only at `/api/v3/write_lp`. The request of the expected failure is
thus unambiguous in its protocol. The obstacle is only that earlier releases documented the inference.

*Fix.* `InfluxApi` implies `precision=ns` unless the request or the ingestor gives a unit. A program that sends milliseconds without `precision` would
then silently get 1970, so it is safer to refuse a number that is recent in another unit, and to name `precision` and `epochUnit`. Either needs an upgrade step.

**[state-36](state-36-paused-input-stops-others.md), for keys that the backlog lacks.** The proof is about records that share state, but state is per key.
The paused backlog ends at its barrier and is in a log, so its keys can be read. In the expected failure, key `a` waits for a backlog that has only key `b`.
The proof covers neither the plan's missing warning, nor the wait at a `window` or `sort` for an edit that is only downstream, which follows from the stream's single barrier.

*Fix.* Scan the closed backlog once into a set of key hashes, and let `BarrierAlignment` admit rows up to the first whose key is in it. An unreachable log
still stops everything. The gain is small where both inputs have the same keys.

**[operator-75](operator-75-discard-behind-held-records.md) for windows.** The proof was that future records decide the count. Under S5 and S6 they do not: an ended
range receives only the windows of records before its barrier, and `--all` covers only what the junction has emitted. Idle timeouts can still vary the number while
the junction lags, but that does not force a discard to drop what it has not counted.

*Fix.* `BacklogCounter` adds the old parts that the junction has yet to emit, as it does for a sort's held records. Until the junction has passed the
barrier, it reports `complete: false`, or the discard is bounded by the counted position.
The expected failure is `ConfirmedCommandTest.countsTheWindowsThatAJunctionWillEmitIntoAnEndedRange`.

**[connectors-106](connectors-106-redeliveries-beyond-the-window.md).** The two histories are equal only until the source acknowledges something. After that, a
redelivery continues to the last stored message, while the 20 repeated messages deviate or end. The proof assumes that a message must be appended
before its acknowledgement, but it only has to be durable.

*Fix.* When a preview meets a silent broker, commit the previewed messages to the ingestor's log as undecided, acknowledge them, and continue the preview. Then drop or append
them in the commit that clears them. A successor resumes from that entry. This needs a new stored format, and the preview's 16 MiB bounds it.
