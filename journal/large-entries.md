# Large entries and the shard

## Problem

A CSV request of 22 KB with a constant of 4 KB decodes to 44 MB. Four sources that repeated it delayed other pipelines by 1.0 to
2.3 s. 300 junctions that fail on records of 1.9 MB delayed them by 0.25 to 1.3 s.

The machine was shared, with a load average of 40 to 100 on 32 cores. So the comparisons below use the shard's processor time in one
iteration (`computation` in `/v1/delays`). Each is one run of 8 s, and the changes were measured together.

A profile showed that the shard allocated and filled an array of the entry's size many times: three times in `BatchCodec.encode`,
once for the entry, once for each follower and consumer, and twice for each message received. For dead letters, 41% of the shard's
samples were in the string encoder of Protocol Buffers. It converts one character at a time, and started again whenever the message
outgrew its buffer.

## Decision

| Work | Now |
| --- | --- |
| Encoding rows | The thread that decoded the request does it. Forwarded rows and shares go into the entry as they arrived. |
| Encoding a message | `RecordCodec.encodeParts` returns the message's own arrays, and the mesh writes them in pieces. |
| Receiving a message | A worker allocates and decodes it. Meanwhile the connection reads nothing, which keeps the order and bounds the memory. |
| Shares and large state updates | Workers decode them, and large shares use the catch-up lane. |
| Long strings | The JDK converts them, and the message refers to the result. |

| Longest iterations, in ms | Before | After |
| --- | --- | --- |
| 44 MB requests, primary | 694, 334, 321 | 30, 24, 20; in most runs also one or two of about 180 |
| 44 MB requests, followers | 220, 178 and 234, 201 | 13, 12 and 17, 14 |
| 1.9 MB dead letters, three servers | 74, 62, 64 | 26, 161, 109; in a second run 26, 22, 94 |

The dead letters' longest iterations did not improve, although the shard's samples fell by 28% and the iterations above 40 ms became
rare.

## What remains

The iteration of 180 ms is the allocation of the entry. It is rare, so it probably touches memory that the process has never used. The
same allocation on a worker delays a collection, because the JVM clears an array without a safepoint. The longest time to reach a
safepoint was 306 ms with transparent huge pages, and 39 ms without. `MaxHeapFreeRatio=100` did not help (333 ms).

## Options that were not built

- **Encoding messages on a worker.** It needs a queue to keep each lane's order, and still copies.
- **Allocating the entry on a worker.** Its size depends on receipts that exist only at the append, so the stored format would need
  padding. Collections would still wait for the allocation.
- **One request in several entries.** It would remove the large arrays and the long syncs. But a request is atomic because it is one
  entry, so commit, failover and every reader would have to know about incomplete groups.
