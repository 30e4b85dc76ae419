# Speed on one machine

**Method.** `bin/penstock bench single` (1.5M readings/s) for 15 to 20 s after 20 s of warm-up, with one change a second,
on an otherwise idle virtual machine with 32 AMD EPYC cores. Most figures are one run; the checker passed in each. Some
runs kill or stop a primary in their last seconds. "Shared" marks a machine with a load average of 15 to 90.

| Version | Readings per CPU-second | p99, ms | Largest change stall, ms | To `active`, median, ms | Kill, ms | SIGTERM, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Before (the host delayed this run's CPUs by 25 s in all) | 253k | 29.3 | 69.5 | 59 | 145 | |
| Off-heap cache, 2 ms polls, live lane | 336k | 11.9 | 13.5 | 61 | 239 | |
| With the JIT options | 371k | 8.6 | 12.5 | 65 | 134 | |
| Final, three runs | 520k, 534k, 555k | 10.5, 10.2, 9.9 | 10.4, 5.8, 12.2 | 49, 47, 48 | 134 | 54 |
| Final, `single-binary` | 633k | 8.5 | 6.7 | 42 | | |

Another run of an earlier commit gave 314k and a p99 of 8.6 ms, so the first row's latencies overstate the gain. Each
maximum covers only 12 to 15 changes. A run with 100 changes and 2 ms polls, whose CPUs the host delayed by 25 s, had one
stall of 72 ms. Neither goal for readings per CPU-second is met; see [roofline.md](roofline.md).

## Changes

- **Off-heap log cache.** Young pauses fell from 11 to 32 ms to a mean of 4 ms (shared; 2.6 ms when idle), and RSS from
  1,379 to 633 MiB.
- **Paced polling.** A busy listener polls once per interval and hands its requests to the event loop as one task. Below
  250 polls a second it never waits. No pacing gave 260k and a median of 3.1 ms, and 2 ms gave 340k and 4.4 ms (shared).
  Going from 2 to 4 ms gave 529k for 371k, with a p99 of 9.9 for 8.6 ms; that pair also differs by the warm-up.
- **The first change stalled 97 to 156 ms** (shared). A log of class loads and deoptimizations showed a TLS handshake
  inside the closed gate: data servers had not yet dialed their control lane. Activation now uses the live lane.
- **JIT options.** The first change or failure took branches that C2 had pruned, and deoptimized much of the event loop.
  See the table below.
- **SIGTERM stalled 394 ms,** longer than a kill. A halting JVM waits up to 300 ms for threads in native code, with its
  sockets open. The server now closes them first.
- **Warm-up.** A data server loads its data path and runs the formats at start-up. Its effect was not measured alone.
  The first change still links about seven lambdas.

## JVM options

With 2 ms polls. Rows after the first also had transparent huge pages, which are not a default: the option exists only on
Linux, and the gain was within the noise.

| Options | Readings per CPU-second | C2, ns per reading | p99, ms | Worst latency in a change, ms | Kill, ms |
| --- | --- | --- | --- | --- | --- |
| G1 | 336k | 359 | 11.9 | 32 | 239 |
| Huge pages | 346k | 364 | 10.8 | 32 | 215 |
| Trap limits of 0 | 355k | 162 | 12.5 | 53 | 169 |
| **Trap limits and less inlining** | 371k | 84 | 8.6 | 25 | 134 |
| The same with ZGC (RSS 1,314 MiB) | 368k | 72 | 10.0 | 30 | 155 |
| The same with a pre-touched 384 MiB young generation (mean pause 6.6 ms, RSS 1,153 MiB) | 385k | 88 | 9.1 | 23 | 130 |
| C2 only for the per-record packages | 347k | 26 | 8.2 | 19 | 120 |

The chosen options make the compiled code about 15% slower, so a server that has run for long loses some throughput for
the shorter stall. The last row makes the event loop 40% slower, which a graph of many small pipelines cannot afford.

Trap limits of 0 also disable the intrinsics that need a trap, so that even a capturing lambda is allocated through a native
call. Three runs each of `134ca4f` on an idle machine show that this costs no more than the recompilation that it saves:

| Options | Thousand readings per CPU-second | Largest stall of 9 changes, ms |
| --- | --- | --- |
| **Trap limits of 0** | 481, 567, 579 | 5, 4, 21 |
| The JVM's limits | 563, 524, 528 | 10, 16, 7 |
| The same without branch profiles | 481, 495, 521 | 9, 12, 15 |
| The JVM's limits, serial collector, 16 MiB young generation | 543, 540, 530 | 14, 7, 0 |

## Buffered against direct I/O

Sequential overwrites of a preallocated file, each one durable; two runs of 1,200 writes (shared).

| Method | CPU for 600 B, µs | CPU for 20 KB, µs | Median for 20 KB, µs | CPU to preallocate 1 MiB, µs |
| --- | --- | --- | --- | --- |
| Buffered, `fdatasync` | 69, 48 | 53, 57 | 140, 123 | 336 to 492 |
| Direct, `fdatasync` | 51, 42 | 44, 41 | 121, 108 | 90 to 163 |
| Direct, `O_DSYNC` | 50, 32 | 41, 38 | 118, 109 | 103 to 126 |

Direct I/O would save about 15 µs a sync, 2 to 3% of the CPU, and would send every lagging read to the disk. Preallocating in smaller
writes changed nothing.

Commit `5135733` builds it for the write-ahead log. `single` at 750,000 readings/s on three eight-core machines, one run each:

| Machine | Buffered, readings per CPU-second | Direct |
| --- | --- | --- |
| 1 | 310k | 321k |
| 2 | 245k | 238k |
| 3 | 361k | 391k |

The log stays buffered: the gain is within the machines' drift, and not every file system allows direct I/O.

## Encodings and compression

The readings of `single`; best of nine passes (shared). Compression times are added to those of the row above them.

| Encoding | Bytes, 1,000 rows | Encode, decode, ns | Bytes, 16 rows | Encode, decode, ns |
| --- | --- | --- | --- | --- |
| Plain columns (decoding is one copy) | 49.5 | 15, 6 | 49.5 | 19, 9 |
| with LZ4 | 21.2 | 109, 85 | 36.2 | 89, 54 |
| with Zstandard level 1 | 14.2 | 152, 85 | 30.0 | 1,087, 699 |
| **Packed columns** | 16.6 | 59, 46 | 18.7 | 28, 68 |
| with LZ4 | 10.2 | 34, 26 | 18.0 | 71, 28 |
| with Zstandard level 1 | 8.4 | 58, 37 | 17.6 | 1,056, 974 |

By calculation, a 50 MB/s link carries 1.0M plain or 3.0M packed readings a second, and 4.9M with LZ4. Compression gains
almost nothing on the small entries of a large cluster, so the log only packs.

With the links between three data servers limited to 50 MB/s, `single-binary` at 800,000 readings/s in one partition, with
texts of up to 160 bytes, in alternating runs of `5135733`:

| Between servers | p50, ms | p99, ms | Readings per CPU-second |
| --- | --- | --- | --- |
| Packed columns | 2,703, 2,966 | 6,750, 8,978 | 523k, 576k |
| Packed columns and LZ4 | 20, 21 | 68, 159 | 510k, 456k |

The generator's texts may compress better than real ones. LZ4 is the switch `penstock.mesh.compress`, which compresses each
large message and not, as measured here, the stream. Turning it on whenever a socket is full was rejected: a receiver that
is short of CPU fills the socket too, and compression would add to its load.

## A lazy third replica

Commit `5135733` can send to each log's second follower only every 20 to 25 ms. It has no fallback for a slow first follower,
so it shows the best case. Readings per CPU-second rose from 310k to 348k on one eight-core machine, and fell from 361k to
357k on another. On two clusters of ten two-core machines they rose by 1 and 7%, and p99 was 102 and 88 ms against 75 and 89.
Every collection pause or slow sync of the first follower would reach the sinks, so it was dropped.

## Attempts on the cost of a wake-up

One run each on ten cores of a shared machine, in percent of a core over all servers. None was kept.

| Attempt | Without | With | Note |
| --- | --- | --- | --- |
| One partition instead of three, so a third of the syncs | 260 | 245 | The median latency rose from 5.0 to 7.9 ms. |
| Each server pinned to one core (binary, one partition) | 165 | 157 | So merging a server's threads would gain little. |
| 100 s of warm-up instead of 27 (the same) | 165 | 136 | Only the compiler and preallocation fell; the event loop did not. |
| C2 thresholds at a fifth (the same) | 165 | 125 | It moves the compiler's work into the warm-up, and saves none. |
| All servers poll at the same instants, to share syncs | 335 | 356 | The log writers woke 11% less often. |
| Preallocation in 32 KiB writes, for smaller page-cache folios | 335 | 360 | |

The event loop's profile stays flat, and its per-row loops take two to four times as long as in a microbenchmark.

## Unexplained outliers

In five of seven runs on one eight-core machine, one change window had a stall of 100 to 590 ms. Temporary log lines showed
no slow task, sync or collection in any server at those times, so the cause is an I/O thread, the load generator or the
host. A run with deoptimizations logged on the 32-core machine had no such stall.
