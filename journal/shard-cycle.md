# One cycle per shard

**Problem.** A small request crossed the listener's thread, the protocol thread, the log writer and an emitter's thread, and
passed four controllers that each chose an interval. On ten two-core machines with an eighth of `redwater`, `595df4b` used
0.5 to 0.75 cores for each server, in about 8,000 context switches a second. A program that does only the same I/O uses 0.22 to
0.3. The guess was that the hand-offs were most of the difference.

**Method.** Two clusters, A and B, of ten two-core data servers, three control servers and four load machines: 187,500
readings/s from 5,000 sites, 340 changes in 70 s after 50 s of warm-up, no ahead-of-time cache. Each row is one run. Two runs of
one version differ by up to a third in the p99 and 5% in processor time. The interval between cycles is the *scale* times the
thread's utilization.

## Designs

| Design | Scale, ms | Cluster | p50, ms | p99, ms | Thousand readings per CPU-second |
| --- | --- | --- | --- | --- | --- |
| `595df4b` | | A, A, B | 14.8, 17.4, 15.4 | 49, 69, 58 | 30.1, 31.1, 30.9 |
| Every socket on the clock, flush at the cycle's end | 16 | B | 22.9 | 60 | 40.0 |
| | 8 | B | 19.7 | 57 | 36.2 |
| | 4 | B | 15.0 | 55 | 32.8 |
| Every socket on the clock, flush after the input (`f653f4c`) | 10 | A, A | 21.4, 20.9 | 78, 71 | 36.4, 36.1 |
| | 8 | B | 20.0 | 69 | 35.4 |
| | 6 | A, A, B, B | 18.4, 19.2, 19.1, 24.8 | 66, 67, 62, 90 | 33.4, 33.8, 33.0, 33.3 |
| Only sources and sinks on the clock | 8 | B | 12.8 | 47 | 31.7 |
| | 16 | B | 17.0 | 57 | 34.1 |
| | 24 | A, B, B | 16.1, 16.8, 17.8 | 50, 54, 44 | 36.9, 36.1, 35.9 |
| The same as committed (`93cfca6`), without placement by traffic | 24 | A, B | 14.0, 16.1 | 46, 46 | 39.2, 38.5 |
| With placement by traffic and four peers (`93cfca6`) | 24 | A, B | 14.7, 15.9 | 39, 43 | 36.2, 35.5 |
| With the containment work (`441c39f`), an hour later | 24 | A, A, A | 17.4, 17.5, 15.6 | 57, 58, 67 | 35.6, 35.4, 35.3 |

With every socket on one clock, a record waits for a cycle three times: at the primary, at the follower, and at the primary
again for the acknowledgement. The median commit took 7 to 13 ms, of which the network is 3. Flushing before the cycle's other
work did not change that measurably. That design only trades latency for processor time: at the old latency it saves 6%.

With the peers outside the clock, a commit takes 3 to 4.5 ms, and a barrier waits for no cycle at all. Followers then sync
more often, but the cycle can be twice as long at a lower latency. That is the design in use. It needs two epoll sets on one
thread (`SplitIoHandler`), and reads one private field of Netty so that an idle loop is woken by either.

On a machine with four cores or more, sources and sinks keep threads of their own: `single` needs more than one core on its
primary. Several shards on one server were not built.

**A failure on 80 machines.** The listener was on the clock too, and Netty stopped accepting after one connection per cycle.
Ten servers hid it. On 80, the connections of 40,000 sites queued for a minute, timed out and were retried: the p99 was 60 and
65 s in two runs, with no violation of safety. Raising the read limit did not help, because Netty ends the loop when a read
reports no further data. The listener now ignores that hint, and `ListenerTest` covers it.

## What did not help

| Attempt | Result |
| --- | --- |
| Not waking the loop for a finished sync (first design) | 40.0 against 38.9 thousand, same median |
| ZGC | 33.6 thousand, p50 26 and p99 98 ms at a scale of 10: worse than G1 in all three |
| The serial collector, 256 MiB young | Young pauses of 12 to 18 ms instead of 5 to 12, and no gain in processor time |
| Only the fast compiler | The shard takes 0.5 cores instead of 0.39; 29.4 and 30.0 thousand |
| Compile thresholds at 0.15 | The optimizing compiler takes 0.24 cores instead of 0.1; 29.5 thousand |
| The JVM's own trap and inlining limits | The shard takes up to 16% less, but the compiler 0.13 to 0.3 cores for the whole run; 33.3 against 36.4 thousand. A server that has run for an hour may be better without the limits; not measured |
| Receipts in arrays instead of 56,000 objects | The median young pause stayed at 8.7 ms. Kept, because it is smaller |

## The remaining distance

The guess was wrong: the hand-offs were about a fifth. The rest, as cores of one server, from per-thread times and a profile
of the first design (0.47 in all):

| Stage | Cores |
| --- | --- |
| Sockets and TLS of sources, sinks and peers | 0.16 |
| Decoding requests, and encoding for sinks | 0.04 |
| Appending, replication messages, standby replay | 0.07 |
| Evaluation | 0.035 |
| The loop itself, its timers and wake-ups | 0.04 |
| The log writer: write and sync | 0.05 |
| Compilers, still busy after two minutes | 0.05 |
| Collector, segment allocation, supervisor | 0.025 |

The control servers add 0.03 for each data server at five changes a second. No Java method has 3% of the samples.

## The tail

Temporary log lines recorded each loop iteration over 15 ms with its processor time, each slow sync, and the collections. In one
run on cluster A, the events that coincided with the twelve worst half-second windows were:

| Cause | Windows | Worst latency, ms |
| --- | --- | --- |
| The first HTTPS request to each server, which reads the metrics when the measurement starts. The shard got a quarter of its wall time for 2 s | 4 | 726 |
| The first changes, whose code is cold: iterations of 27 to 48 ms | 4 | 176 |
| One sync of 112 ms | 1 | 150 |
| One iteration of 41 ms, with 11 ms of processor time | 1 | 136 |
| Not identified | 2 | 234 |

The shard waits for a core for a third to a half as long as it runs, because each packet that it sends wakes the machine's
network tunnel. Most of these windows were on the server with the busiest pipeline, which [placement](placement.md) addresses.

## 80 machines

`bin/penstock bench redwater --set warmup=50s --set duration=70s --set changes.count=340`, with its
[roles](../docs/benchmarking.md#several-machines) on 28 machines: 1.5M readings/s from 40,000 sites, against 80 data and 3
control servers on two-core virtual machines. Their speeds vary by up to a factor of two, and a round trip takes 3 ms. Each
run starts new processes without an ahead-of-time cache, and all runs used the same machines.

| | `441c39f` | `595df4b` | Goal |
| --- | --- | --- | --- |
| Readings per CPU-second, thousands | 38.7, 38.5, 38.7 | 34.0, 33.8, 34.1 | 70 |
| Latency p50, ms | 20, 19, 20 | 19, 20, 21 | |
| Latency p99, ms | 94, 84, 84 | 95, 112, 174 | 30 |
| Change stall p90, ms | 47, 46, 40 | 45, 48, 44 | |
| Change stall p99, ms | 195, 111, 98 | 104, 114, 179 | 25 |
| Change stall maximum, ms | 741, 141, 165 | 267, 197, 278 | |
| Control stall p99, ms | 77, 172, 87 | not reported | |
| Raw maximum in a change's window, ms | 974, 314, 426 | 370, 534, 366 | |
| Raw maximum with no change, ms | 452, 443, 544 | 1,147, 792, 1,247 | |
| Submission to active, median, ms | 54, 55, 54 | 62, 56, 74 | 30 |
| Submission to active, maximum, ms | 375, 300, 265 | 392, 417, 517 | |
| Flows beyond P9's bound, of 784 | 307, 62, 14 | 27, 33, 44 | 0 |

Every goal is missed. The processor time and the latency's p99 are lower than at `595df4b`, and the change stall is unchanged
within the spread of the runs. Windows without a change (the control stall) have tails of the same size. The machines'
network tunnels use more processor time than the server, and that time is not counted.
