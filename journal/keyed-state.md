# Keyed state

**Problem.** 8M keys must fit in under 100 bytes each and grow without a pause. A record that fails in any step must
change nothing, although steps run a batch at a time.

**Failures.** An undo log would copy every touched entry for a rare event, and running a batch in rounds of distinct keys
needs as many rounds as the hottest key has rows. Neither handles failures. Instead a step reads each key once, computes in
batch-local arrays, and writes only when all steps have succeeded, which also gives one delta record per key. After a
failure the rows before it run again (`Stage`). A window ends such a transaction: if a failure in a later step undid the
record that closes a window, that window would never close.

**Layout.** Extendible hashing with segments of 1,024 slots, so growth rehashes one segment. Segments and entries are in
arrays of 4 MiB, which G1 does not copy. With entry pages of 128 KiB, the slowest batch while inserting 8M keys took 58 to
65 ms; with 4 MiB, 5 to 12 ms. Scans go in hash order, which neither a split nor a moved entry changes. Each variable has
its own table: that repeats the key and the cache misses, but an edit never migrates data. A second directory holds the
keys with open windows, so a barrier's flush scans only those.

**A wrong clock.** A per-key watermark protects other keys, but one reading from 2099 would make all later readings of
its own key late. So a reading more than `maxClockSkew` ahead of ingest time goes to `late` and moves no watermark.

**Idle inputs.** Taking a drained subscription for an idle partition was wrong behind a stalled log upstream. Now only
entries advance a partition's time, and idle partitions append empty ones on request. They pass through every log in order,
so they are exact at any depth. They also emit the windows of a silent input.

**Costly macros.** A budget per batch would have failed valid records depending on their batch. Instead a turn is aborted
after 50,000 operations and repeated with cached results. Only junctions with macros keep the undo log that this needs.

**Large states.** A restarted server got its primaries back when its log had caught up, before its standby had replayed it.
A replaying follower no longer counts as caught up. A checkpoint above 4 MiB is paced to a quarter of the log's bytes. The
gain of these two changes was not measured.

## The operator

`OperatorBenchmark 8000000 1000`: 14-byte Zipf keys, thread CPU time on a machine with a load average of about 70. The range
covers three JVMs, without each one's first pass. The stateless junction took 21 to 190 ns there.

| Junction | Bytes per key | ns per row | Before the slabs, one JVM | Delta bytes per row |
| --- | --- | --- | --- | --- |
| One running total | 58 | 147 to 262 | 264 to 389 | 18 |
| A window of one sum, keeping 6 fields | 179 | 416 to 666 (one JVM) | 541 to 813 | 92 |

## Real processes

`PENSTOCK_SERVER_JAVA_OPTS=-Xmx4g bin/penstock bench keyed-state --set load.rate=500000`, at commit `d27d1e3` on a 32-core
AMD EPYC virtual machine. The junction has two variables, and its primary is killed. Keys are uniform, so by calculation the
larger runs had seen 6M to 7M of their 8M keys while they were measured. Each value is one run.

With one cluster on the machine, for 14 s. Two of the three runs with 8M keys were cut off by a 68 s limit on the whole
command, before their report.

| Keys | p99, ms | Largest stall of 9 changes, ms | Failover stall, ms |
| --- | --- | --- | --- |
| 10,000 | 20.1, 13.2, 13.4 | 9.4, 0.6, 4.5 | 330, 343, 451 |
| 8M | 66.0 | 36.9 | 535 |

With three clusters at once on separate cores, for 20 s. They disturbed each other: even the stateless one had a p99 of 54
to 1,040 ms. The third ran at 1.5M readings/s with Zipf keys and no fault.

| | 10,000 keys | 8M keys |
| --- | --- | --- |
| Stateless, thousand readings per CPU-second | 479, 423, 442 | 394, 407, 374 |
| Stateful, the same | 223, 207, 212 | 138, 169, 162 |
| Ratio (goal 0.5) | 0.47, 0.49, 0.48 | 0.35, 0.42, 0.43 |
| Largest stall of 13 changes, ms | 345, 183, 1,229 | 1,030, 290, 394 |
| Failover stall, ms | 331, 410, 397 | 468, 519, 730 |
| p99 at 1.5M readings/s, ms | 5,669, 194, 230 | 18,874, 17,826, 21,627 |

The goal for bytes per key is met. In these runs the others are not: the throughput is below half, both stalls grow with the state,
and every failover exceeds 300 ms. One junction runs on one event loop, which did not sustain 1.5M readings/s with 8M keys.
Table probes and inserts lead its profile, and the two standbys together spend as long on them as the primary.

With the keys loaded first, by 26 s at 600,000 readings/s, and then 200,000 readings/s; commit `1db8359`, alternating runs
alone on the 32-core machine. The loading falls in the period that is the baseline of a stall, so these are raw maxima.

| Keys | Median of 21 changes, ms | Largest, ms | Kill, ms |
| --- | --- | --- | --- |
| 10,000 | 13, 13, 14 | 22, 19, 24 | 270, 299, 768 |
| 8M | 29, 23, 24 | 81, 57, 60 | 309, 283, 331 |

Here a failover does not grow with the state. The latency during a change does, and it is not isolated whether the change
causes that, or checkpoints and collections that happen without one too.

The same load on eight-core machines with one 8 GiB disk for all three servers found [a permanent stall](bugs.md). With its
fix both runs delivered everything, with stalls of 7 and 11 s, presumably for the checkpoint of the full log.

## Why latency grew with the state

**Method.** The runs above measured a state that was still growing, with two variables, and the reference evaluator kept
boxed values for every key in the senders' process. `keyed-state` now loads every key during the warm-up and has one
running total, and the report has the raw maximum with no change. "Before" below is `0eb1e09` with that method (`6a2e604`).

One run each on the idle 32-core machine, at 1M readings/s for 36 s, with safepoint logs:

| Variant | Thousand readings per CPU-second | p50, p99, ms | Raw maximum in changes, ms | With no change, ms | Pauses of all servers, ms | RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Stateless | 564 | 5.4, 9.5 | 18 | 15 | 329 | 603 |
| 10,000 keys | 357 | 7.9, 14.7 | 28 | 24 | 411 | 931 |
| 8M keys | 253 | 20, 155 | 163 | 197 | 789 | 3,743 |
| and spill files synced every 1 MiB | 288 | 14, 39 | 52 | 72 | 562 | 2,013 |
| and a fixed, pre-touched heap | 266 | 16, 45 | 73 | 68 | 1,159 | 4,540 |

So the change is not the cause: windows without one are as slow. Collections were a wrong guess too, for most of the worst
slots had no pause, or one of 5 ms. These were the causes that were found:

| Cause | Evidence | Change | Its own gain |
| --- | --- | --- | --- |
| The log of a large state outlives the write-ahead log, and commits waited behind the sync of a 64 MiB spill file | The table above | Sync every 1 MiB | p99 from 155 to 39 ms, one run each |
| The primary's event loop was nearly saturated | async-profiler, loaded machine: 930 ns a reading, 38% of it in the junction and its encoding; replay was half of a standby's loop | Batches and deltas from 8 KiB run on a worker | The primary's loop from 930 to 590 ns, a standby's from 530 to 300 ns, one profile each, which also differ by the next three rows |
| Pages on the heap started marking cycles, and faulted on the loop | `G1 Humongous Allocation` in the GC log; the first touch of 4 MiB took a median of 12.7 ms | Pages outside the heap, zeroed by another thread | Slowest insert batch from 13 to 34 ms to 5 to 10 ms (three JVMs each); no Remark among the longest pauses; but 10 to 35% more time a row in `OperatorBenchmark` |
| With uniform hashes, all segments split together, last at 6.3M keys | The slowest 100,000 inserts took 3.1, 5.3 and 1.7 times the median | Low hashes are twice as dense as high ones | 1.7, 2.4 and 1.4 times |
| A checkpoint read entries at random, and copied keys that the log already held | 4% of the primary's loop | A scan in address order that skips keys written since the previous pass | From 59 to 103 ns a key to 37 to 76; by calculation from 14% to 4% of the log's bytes with uniform keys, and no gain for idle keys |

**The worker and a deposition.** A batch on the worker has changed the store before its entry is appended. Discarding such
a store would make a new generation on the same server replay its whole log, so each batch keeps an undo log, which is 8%
of the primary's worker time. The simulator fails without the undo, and also if an incremental pass releases the log up to
its own start.

**No gain.** Looking keys up in chunks of 128 removed the repeated misses of 3,000-row batches from the profile, but no gain
was measurable beside the cost of the off-heap accessors. Computing raw addresses first, and loading them in a loop of their
own, gave 270 to 570 ns a row against 253 to 601, and was dropped. Deleting 24 spill files at once delayed another file's
`fdatasync` no more than deleting them one by one.

### All changes together

`PENSTOCK_SERVER_JAVA_OPTS=-Xmx4g bin/penstock bench keyed-state`, in alternating runs on the idle 32-core machine. "After"
is `add3a30`, which also has unrelated changes to codecs, feeds, failover and JVM options. The checker passed in every run.

| | 10,000 keys, before | After | 8M keys, before | After |
| --- | --- | --- | --- | --- |
| p99, ms | 16, 22, 16 | 15, 17, 14 | 2,900, 114, 143 | 38, 60, 54 |
| Largest change stall, ms | 15, 19, 21 | 25, 7, 22 | 123, 53, 51 | 30, 71, 33 |
| Raw maximum in changes, ms | 33, 44, 41 | 44, 31, 40 | 2,920, 145, 183 | 61, 110, 97 |
| Raw maximum with no change, ms | 21, 34, 31 | 20, 26, 20 | 2,935, 151, 174 | 52, 74, 92 |
| Failover stall, ms | 313, 548, 404 | 572, 558, 626 | 833, 370, 534 | 541, 689, 754 |
| Thousand readings per CPU-second | 342, 300, 334 | 312, 291, 337 | 223, 290, 266 | 263, 232, 232 |
| Largest RSS, MiB | 732, 959, 819 | 759, 829, 750 | 4,540, 1,798, 1,853 | 1,233, 1,324, 1,481 |

With `--set warmup=18s --set duration=12s --set changes.count=8 --set 'faults=[]'`, where "after" is `89a18d9`. The host
delayed the CPUs of the first round by 49 and 115 s in all, and of the others by up to 16 s.

| | p99 before, ms | After | Thousand readings per CPU-second before | After |
| --- | --- | --- | --- | --- |
| Stateless, 1M readings/s | | 27, 10, 10 | | 488, 543, 548 |
| 8M keys, 1M readings/s | | 79, 38, 43 | | 235, 227, 230 |
| 8M keys, 1.5M readings/s | 11,010, 8,094, 1,524 | 395, 98, 537 | 271, 318, 303 | 276, 281, 266 |
| 40,000 Zipf keys, two variables, 1.5M readings/s | 2,023, 103, 68 | 93, 23, 24 | 339, 381, 377 | 259, 327, 322 |

The worker is a trade-off: these runs have about 13% fewer readings per CPU-second, presumably for its wake-ups, the undo log
and smaller batches. It is kept because it removes the backlogs. Two goals remain unmet. The throughput is 0.42 to 0.48 of
the stateless one. Latency with 8M keys is still two to three times that with 10,000, with or without a change. Its maximum
came 15 to 16 s into each of the three long runs, which suggests a checkpoint pass: its steps still run on the event loop,
and wait for the worker. The longer failover with 10,000 keys is not explained.

## Roofline

On this virtual machine, under load, a random read in 512 MiB takes 283 ns, or 36 ns if reads overlap (65 ns without huge
pages). A byte in a log costs about 8 ns on three replicas together, by a rough estimate from a profile.

| For one reading with one running total and 8M uniform keys | Limit, ns | Measured, ns (loaded machine) |
| --- | --- | --- |
| Primary: a miss in the directory and one in the entry | 72 | 500, of which 240 are misses |
| Two standbys: the same | 144 | 610, of which 440 are misses |
| 35 bytes of output and 21 of delta | | About 450 |

The primary's worker therefore limits one junction to about 2M readings/s. Not built: entries inside the directory, which
would halve the misses for about 90 bytes a key, and deltas that refer to the output's key and value columns, which would
save their 21 bytes.

`OperatorBenchmark 8000000 1000 uniform state expiring deduplicate window`, with a load average of 30 to 70:

| Junction | Bytes per key | Primary, ns per row | Standby, ns per row |
| --- | --- | --- | --- |
| One running total | 56 | 253 to 601 | 170 to 416 |
| The same with `expireAfter`, none expired | 56 | 325 to 394 | 207 to 241 |
| `deduplicate`, every row a duplicate | 48 | 221 to 296 | |
| A window of one sum | 176 | 666 to 864 | 314 to 405 |

**Open windows.** A barrier emits each open window in 1.3 µs (1.7 µs before these changes), so 8M of them hold
the junction's flows for at least 10 s. This stall grows with the state by design: the parts belong to the old revision, so
they precede the barrier in the log, and every later record follows them. Emitting them lazily needs two segments of one
flow to be open at once.

## Real readings

`WindowFailoverTest` with `-Dwindow.file` and the first 1,999 readings of the UCI household power data (G. Hebrail and A.
Berard) passed: with a change and a killed primary, every 15-minute mean was within 1e-12 of the test's own calculation.

## Which barrier splits a window

The first partition to reach a barrier used to split the windows of all keys, in its own stream. The independent check saw
a key's later outputs overtake them, because only one partition's outputs are ordered. Reading that code found a second bug:
a flow outside the scope could open a window behind the running scan, under an epoch that nothing emitted afterwards.

A key now records whether all its windows come from one partition, and then only that partition's barrier splits them. The
epoch advances when a split starts instead of when it ends. Aligning the partitions instead would let one lagging partition
hold up the others.

## Which partition emits an idle window

Any partition used to emit the windows of a key that had been silent for twice the timeout, which could reorder them behind
a backlog. A sweep for each partition would visit every key once per partition. The shared sweep now leaves such a key in a
bounded list, and the next entry or heartbeat of the key's own partition emits it.
