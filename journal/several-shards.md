# Several shards on one server

## Problem

With 349 pipelines, a server with eight cores used 2.4 of them. It carried 1.8M readings/s in large requests, or 24,000 requests/s of one
reading each. In the second case its only shard was 93% busy. The goal was 2.5 times both figures.

## Decision

A server runs `shards` data planes. Each has its own loop, write-ahead log and connections, and an address such as `data-1#2`.
All share each budget through per-shard counters (`Shard`).

| Question | Chosen | Alternative, not built |
| --- | --- | --- |
| Which shard runs a log? | A function of its id and the server's count | A shard in each `Assignment`. It could balance load, but changes placement, failover and the stored control state, and a move between shards would copy the log |
| How does a pipeline stay on one shard? | A new node copies 8 bits of its key from its input, once any server has several shards | A hash of the pipeline's name. Messages and stored records carry only ids |
| What happens when the count changes? | The start rewrites the write-ahead log, and a marker file names the valid copy. Spill files keep their names | Discarding the replicas and catching up. It loses data with one replica, or when all servers restart together |
| Who may change a replica's address? | A registration with another count starts a new generation for each of the server's logs | Redirects between shards. Messages of one generation could then overtake each other |

The id function cannot separate two busy pipelines that share a shard, and a single partition gains nothing.

## What was checked

| Check | Result |
| --- | --- |
| One shard, 16 seeds of `cluster` before and after | The same numbers of readings, outputs, changes and faults |
| 240 seeds of `shards`, where each start draws 1 to 4 shards | 238 pass, two of them only with the corrected window checker (see below) |
| `bench faults` with 3 shards | Passes, with 6.2M readings |
| `ShardsTest`: all servers restart with other counts, with a backlog and state | Passes |
| `BackupTest`, `SiteTokenTest`, `StatefulCanaryTest`, `RebuiltStateTest` and `StoredFormatTest` with 3 shards | Pass |

Two seeds of `shards` and one of `cluster` exceeded a bound of `LastingFaults`. All three were faults of the simulator, and no bound has changed.

| Seed | Cause | Fix |
| --- | --- | --- |
| 220 | Each of three polls missed another log, which a change had created while the poll read the statuses | A poll ignores logs that did not exist at its start |
| 337 | One write had 44 syncs, because simulated segments are small. All were charged the slow disk's delay at the write's start, 126 s in total | Each sync gets the delay that the disk has at that time |
| 4010179 | The logs served after 2.1 s of the allowed 3 s, but the only poll began at 1 s and took 2.5 s, because its calls went through stopped servers | Calls go through running servers |

## Speed

One server with 8 cores of an idle 32-core AMD EPYC machine and `-Xmx4g` ran 349 pipelines with 2,000 sites. Four shards at `3eabcc54` alternated with
0.3.0, which has one, so the figures include every other change since then. Each step lasted 6 s. The two series ran side by side, with the load on 5 and 11 other cores.

```sh
PENSTOCK_SERVER_JAVA_OPTS='-Xmx4g -Dpenstock.shards=4' taskset -c 0-7 bin/penstock local start --dir c --servers 1 --controllers 1
bin/penstock bench redwater --cluster c/cluster.json --set graph.hubConsumers=0 --set graph.partitionRate=300000 --set changes.count=0 \
  --set load.fastSites=0 --set load.sites=2000 --set load.keys=400000 --set load.sendInterval=$INTERVAL --set load.rate=$RATE --set duration=6s
```

| Readings/s | `sendInterval` | p99 of 0.3.0, ms | p99 of four shards, ms | Thousand readings per CPU-second, 0.3.0 | Four shards |
| --- | --- | --- | --- | --- | --- |
| 24,000 | 10 ms | 8,520, 63, 60 | 43, 39, 42 | 9.7, 10.0, 10.0 | 8.0, 9.0, 8.6 |
| 40,000 | 10 ms | 5,866, 6,750, 297 | 1,245, 100, 61 | 15.1, 14.8, 14.4 | 13.9, 11.2, 10.8 |
| 60,000 | 10 ms | 6,783, 6,160, 7,733 | 5,505, 1,573, 336 | Overloaded | Overloaded |
| 1.2M | 500 ms | Timed out, 30, 30 | 35, 25, 26 | None, 510, 531 | 359, 433, 402 |
| 1.8M | 500 ms | Not run, 66, 47 | 229, 43, 68 | None, 656, 667 | 451, 518, 511 |
| 3M | 500 ms | Not run, 11,207, 12,386 | 11,993, 8,028, 94 | Overloaded | 577 in the third run |

The host delayed the first run of each version by about 180 s of processor time. Every finished step passed the checker. With a p99 of at most 100 ms, four shards held
1.7 times the small requests in two runs of three, and 1.7 times the readings in one. The goal of 2.5 times is missed. Below saturation, they process 10 to 24% fewer
readings per CPU-second. What limits them was not profiled, and may be the load generator.

An earlier attempt on a busy machine showed no gain. One server with 349 pipelines got 32,000 readings/s, nearly one in each request, for 8 s after a warm-up of 10 s. It shared
eight cores with the load generator and the sink, and the machine's other load fell throughout. The runs alternated, and every finished run passed the checker.

| Run | One shard: p50, p99 in ms | Readings per CPU-second | Four shards: p50, p99 in ms | Readings per CPU-second |
| --- | --- | --- | --- | --- |
| 1 | 504, 6,586 | 16,786 | 565, 3,064 | 15,338 |
| 2 | 639, 3,883 | 20,744 | 73, 436 | 11,657 |
| 3 | 39, 154 | 15,421 | Not finished | |

The runs of one version differ more than the versions do. Four shards used more CPU in both pairs, probably because each has its own cycles and syncs.
One run of four shards at 1.5M readings/s, under the same conditions, was overloaded: its median latency was 8 s.

## What went wrong

- The first version always copied the 8 bits. That would have changed every node key, and so every simulator schedule, on servers with one shard.
- It also stored a count of 1 in each server's record and digest. The record now has the number of *extra* shards, which is absent for one.
- Four of the first 50 seeds restarted a server with another count on a full disk. The rewrite failed, and its partial copy kept the disk full.
  The copy is now deleted, and the error names the count that still works. The simulator then starts with that count.
- Two seeds failed with a window's id from a replaced ingestor's successor. The guess was that the successor had overtaken it on another shard.
  It had not: the checker lacked the rule that the lowest partition names a window, and seeds with one shard failed in the same way.

## Why the default is 1

Four shards raise the limit, but cost processor time at every rate below it. The cost for a single pipeline, for changes and for a large cluster is not measured. Connections between two
servers grow with the product of their shard counts. Most process tests have not run with several shards.
