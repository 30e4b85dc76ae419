# Bugs and what found them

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
| A cursor with less than 16 KiB of progress is sent every 500 ms, so a log whose `maxBacklog` is below that passes only about two backlogs a second. Lowering the threshold would only move the limit; the consumer must learn its input log's limit. | Simulator seeds 5581 and 10606 at `441c39f` |
| Five of 100,016 seeds fail at `cdcfe03`. Seeds 4828, 33710 and 76052 fail the order check (P8), and 10606 and 84836 do not converge in 90 s. Only 10606 is diagnosed (the row above). | The whole-cluster simulator |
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
