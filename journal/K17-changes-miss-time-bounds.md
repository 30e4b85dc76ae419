# K17: changes miss P9 and P11

Found by `bench acceptance` and `bench redwater`. Open.

Under the load of [K33](K33-failover-of-a-wide-relay.md), an edit above the 400 consumers also raised their latency to between 0.3 and 0.7 s.
That was not measured again. In one run of the lighter `fan-out`, without stalled sinks, the largest latency in 24 changes was 134 ms, and the next 56 ms.

## An edit above the 400 consumers of `acceptance`

One run on an idle machine had a stall of 1,364 ms, and one of 0.3.0 at most 127 ms. The cause is not known. It was not reproduced apart from the machine's load, whose average was 80 to 100 on 32 cores.

| Hypothesis | Result |
| --- | --- |
| A wait for a timer | In the simulator, the largest latency of 400 consumers through such an edit was 15 ms. |
| Work on a shard | In a profile of 8 such changes, slices and preparations together had about 1.5% of a shard's samples, including the creation of the graph. |
| The cause of [stress-6](stress-6-wide-changes.md) | No: this edit has one ingestor, and so about 400 flows. |
| The disk | With the logs in memory, 28 of 30 changes stalled for less than 250 ms. The others took 622 and 258 ms, and coincided with servers that were descheduled for 539 and 287 ms. |

## The split of 2M windows

The sweep of old parts ran steps of 4,096 rows until a consumer had 512 KiB unread, and a new window queued behind that burst. Steps now have 256 rows, and each is
followed by a pause of twice its duration, from 1 to 20 ms. A step that a busy consumer has delayed for 100 ms still has 4,096, so the sweep ends.

Three alternating runs of one build, with one core for each server. The machine's load average was about 300 at the end of the third pair.

| | Bursts | Small steps |
| --- | --- | --- |
| Largest latency in the 5 s after the change, ms | 392, 278, 2,246 | 46, 32, 114 |
| The same before the change, in the first and third pair | 15, 58 | 13, 32 |
| Thousand old parts delivered by then | 414, 414, 188 | 445, 396, 223 |

The goal of 25 ms is missed. My first run reported a stall of 90 s: the probe looked for its window only in the last 4 KiB of the output, where a steady sweep leaves it
for no time. It now reads everything after its request, in both columns.

**Test.** `testing/known-bugs/run.py K17` is an expected failure.
