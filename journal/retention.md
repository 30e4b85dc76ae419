# Retention

**Problem.** A replay reached back only as far as the write-ahead log, about 14 minutes at the target rate, and a rebuilt replica had nothing. The options
were compared by reading the protocol; only the chosen ones were built.

## Where retained entries live

| Option | Outcome |
| --- | --- |
| Hold the release offset back | A failover to a rebuilt server would copy two days of entries first, and they would count as backlog. |
| Lower the start offset in the log's own index, as 433bfb6 did | It needs one contiguous range, but released ranges and deferred entries leave gaps. It also changes how a follower is aligned and when a standby discards its state. |
| A second index per replica, with gaps | Chosen. The replication protocol sees the same offsets as before. The state record lists the retained ranges with their generations, so a file changes owner atomically and without a rename. |

Expiry uses a time in the file's name instead of a search of ingest times, so it reads nothing.

Ingestors without `retention` fill only their gaps. Copying half a disk at each move would cost more than that history is worth. A move of an ingestor
with `retention` waits for the backfill, because three quick moves would otherwise drop every copy. The replacement of a silent server does not wait.

## What went wrong

- The backfill first ran only after events, and a peer said whether its "none" was final. A random fault seed ended with one replica that had an entry and another that
  had stopped asking for it. A replica that lacks anything now asks again every 10 s, and the flag is gone.
- Eviction did not tell the backfill, so entries that a briefly full disk had dropped never came back.
- Deleting a file waited for the next state record, which a full disk cannot write. A retained file needs none.
- All files of a deleted log were queued on the worker that also reclaims segments. They are now deleted 32 at a time.
- A replay after a repartitioning used the child's key for the parent's id suffixes. It also missed a deleted parent, because the entry of a
  barrier has the revision before it.
