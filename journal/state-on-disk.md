# Keyed state spills by generations

**Problem.** A junction stopped at about 9M keys, and one burst stopped a `deduplicate` for good.

Only the last option was built. The others were rejected by reasoning, and are not measured.

| Option | Verdict |
| --- | --- |
| RocksDB under every access | Small state would lose its speed, and no call could run on the shard. |
| Evict single entries from today's tables | Free lists and the hash directory never shrink, so one table could not give memory to another. |
| Evict whole pages | The directory still never shrinks, and the shard does the work. |
| Freeze the whole table, and start an empty one | Chosen. The shard's part takes constant time, and the steps' code is unchanged. Busy keys are in several generations. |

The database is a cache of the log, so it has no write-ahead log, no stored format and no recovery. The cost is a replay of the whole state at each start.
Its keys start with the table's hash, so sweeps, checkpoints and transfers merge memory and disk at one position. Entries with open windows have a second copy, so a sweep
skips the others. That index is in hash order, not in time order.

**What failed.** `multiGetAsList` returns null for a failed read (`jni_multiget_helpers.cc`), which would silently reset a key, so each key has its own `get`.
Two replicas above the limit woke each other's spill steps forever; the simulator found that with 8 KiB of state memory.
Seeds with 8 KiB then timed out. I blamed the 50 ms poll of a waiting junction and replaced it with a wake-up, but the cause was the budget for receipts,
which was a quarter of the state's. It is now a limit of its own.
RocksDB refuses writes after most I/O errors until it is reopened, and its write stalls last for as long as the disk is full, so `RocksMap` reopens it and has its own stall.
