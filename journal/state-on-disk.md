# Keyed state spills by generations, to sorted runs

**Problem.** A junction stopped at about 9M keys, and one burst stopped a `deduplicate` for good.

## What leaves memory

Only the last option was built. The others were rejected by reasoning, and are not measured.

| Option | Verdict |
| --- | --- |
| A database under every access | Small state would lose its speed, and no call could run on the shard. |
| Evict single entries from today's tables | Free lists and the hash directory never shrink, so one table could not give memory to another. |
| Evict whole pages | The directory still never shrinks, and the shard does the work. |
| Freeze the whole table, and start an empty one | Chosen. The shard's part takes constant time, and the steps' code is unchanged. Busy keys are in several generations. |

The files are a cache of the log, so they have no write-ahead log, no stored format and no recovery. The cost is a replay of the whole state at each start.
Their keys start with the table's hash, so sweeps, checkpoints and transfers merge memory and disk at one position. Entries with open windows have a second copy, so a sweep
skips the others. That index is in hash order, not in time order.

Small state keeps its speed. `OperatorBenchmark 40000 1000 zipf` took, in nanoseconds for each row in the last round of three simultaneous pairs of runs:
`state` 145, 193, 183 before and 159, 185, 202 after; `window` 552, 644, 505 before and 587, 556, 525 after.

## What stores it

`SpilledStoreBenchmark DIRECTORY 5300000 64` has ten times the keys that fit. The figures are the primary's nanoseconds for each row, in three simultaneous pairs of runs on a busy
machine, with the files in the page cache. The runs in memory are two others.

| Store | New keys | Skewed keys | Checkpoint | The standby's checkpoint |
| --- | --- | --- | --- | --- |
| RocksDB 11.8.1, commit `ec8318b0` | 6,110, 7,448, 7,655 | 5,103, 8,960, 6,811 | 924, 1,371, 1,445 | 5,050, 7,094, 7,768 |
| `RunMap`, chosen | 820, 746, 1,206 | 962, 1,319, 1,112 | 398, 388, 435 | 706, 685, 792 |
| Memory | 317, 409 | 156, 147 | 49, 64 | 114, 145 |

RocksDB had ingested files, universal compaction, partitioned filters and no compression. I tried no other options, and its `get` took 5 µs even for ascending keys.
With it `large-state` at 24M keys and 400,000 readings/s did not finish in 240 s, and with `RunMap` it took about 160 s.
`RunMap` uses that keys start with a hash: a probe of a run is one word of a filter, and a hit is one read of 1 KiB.
It also needs no native library of 92 MB, and a merge needs space for one hash range instead of the whole state.
I did not map the files, because a page fault in Java code delays a safepoint, and with it the shard.

## What failed

- RocksDB's `multiGetAsList` returns null for a failed read (`jni_multiget_helpers.cc`), which would silently reset a key, so each key had its own `get`.
  It also refuses writes after most I/O errors until it is reopened.
- Two replicas above the limit woke each other's spill steps forever; the simulator found that with 8 KiB of state memory.
- Seeds with 8 KiB then timed out. I blamed the 50 ms poll of a waiting junction and replaced it with a wake-up, but the cause was the budget for receipts,
  which was a quarter of the state's. It is now a limit of its own.
- A server with `-Xmx256m` and many spilled tables ran out of heap. Pages below 2 MiB were on the heap, and each generation starts with 8 MiB of them.
  Outside the heap, the live heap in that workload fell from 112-139 MB to 44-55 MB.
- A pass that overlaps the filters' cache misses, and blocks of 512 bytes, gained nothing in two rounds: 1,148 and 1,221 ns before, 1,220 and 1,191 with the pass, 1,264 and 1,185 with both.

## Open

A junction that reads the disk runs one batch at a time, and its thread was busy for about half of the time under overload. A standby needs as long as its primary,
because it reads each key to keep the counts. So overlapping the primary's batches alone would make the standbys lag, and a failover wait.
