# Past measurements

These tables compare earlier commits in alternating runs on a 32-core AMD EPYC virtual machine. `baseline` is the tag at `5ae2498`.
Their goals are those of that time. [Performance](../docs/performance.md) has the current figures.

## One pipeline

`bin/penstock bench single --set duration=30s --set changes.at=9s --set changes.count=70 --set 'faults=[]'`: 1.5M JSON readings/s. The changes'
windows overlap, so one delay counts for several.

| | `a9158082` | `2fb09093` (0.3.0) | `baseline` | Goal |
| --- | --- | --- | --- | --- |
| Readings per CPU-second, thousands | 474, 511, 520 | 498, 549, 572 | 310, 269, 286 | 5 × the best peer |
| Latency p50, ms | 6.9, 6.7, 6.5 | 6.7, 6.5, 6.1 | 27.6, 2.8, 2.6 | |
| Latency p99, ms | 14.8, 14.4, 12.4 | 13.7, 12.3, 11.2 | 114, 14.1, 11.0 | 1/5 of the best peer's |
| Change stall maximum, ms | 44, 35, 3 | 25, 48, 16 | 64, 49, 37 | 1/20 of Flink's |
| Submission to active, median, ms | 30, 27, 26 | 27, 26, 26 | 130, 44, 40 | 12 |
| Submission to active, maximum, ms | 100, 79, 79 | 84, 69, 74 | 293, 108, 83 | |
| Largest RSS, MiB | 852, 858, 859 | 587, 571, 576 | 963, 738, 799 | |

That is 5 to 9% fewer readings per CPU-second than 0.3.0 in each pair. The baseline alternated with three further runs of `a9158082`, which gave 491,000, 524,000 and 487,000, and a p99 of
1,065, 13.1 and 13.1 ms. The host was heavily contended during the first run of both.

These two commands ran side by side, on 16 cores each:

```sh
bin/penstock bench single-binary --set duration=12s --set changes.count=0
bin/penstock bench single --set duration=36s --set changes.count=0 --set 'faults=[
  {at: 10s, action: terminate, target: primary, duration: 2s}, {at: 20s, action: kill, target: primary, duration: 2s},
  {at: 30s, action: pause, target: primary, duration: 3s}]'
```

| | `bc2662e` | `baseline` | Goal |
| --- | --- | --- | --- |
| Binary format, thousand readings per CPU-second | 617, 708, 714 | 355, 355, 379 | 3 × JSON |
| Binary format, p99, ms | 11.4, 8.5, 9.9 | 11.1, 12.9, 9.9 | |
| Stall at SIGTERM, ms | 131, 28, 59 | 526, 454, 550 | 100 |
| Stall at a kill, ms | 262, 235, 236 | 667, 832, 656 | 300 |
| Stall at a pause, ms | 1,101, 1,082, 1,103 | 1,373, 1,478, 1,452 | 1,500 |

Most of the processor time is per wake-up and not per reading ([roofline](roofline.md)), so the binary format
is only slightly cheaper.

## 350 pipelines on one machine

`bin/penstock bench acceptance --set duration=36s --set changes.count=60`: 300,000 readings/s on 5 data servers, with a
killed primary and a killed leader.

| Milliseconds | `b04d07a7` | `61e4424` (0.2.0) |
| --- | --- | --- |
| Latency p50 | 12.1, 18.6, 13.6 | 14.5, 10.8, 14.6 |
| Latency p99 | 44, 61, 52 | 34, 24, 66 |
| Change stall maximum, 14 to 19 changes outside faults | 26, 49, 37 | 26, 15, 69 |
| Raw maximum in those changes' windows | 41, 92, 74 | 49, 31, 93 |
| Raw maximum with no change, of all flows | 168, 247, 263 | 163, 159, 525 |
| Change stall maximum during a fault | 316, 467, 773 | 183, 231, 129 |
| Submission to active, median | 30, 51, 42 | 30, 23, 40 |
| Submission to active, maximum | 156, 170, 168 | 201, 146, 203 |
| Largest p99 increase outside the scope | 622, 138, 212 | 14, 14, 256 |
| Flows beyond P9's bound, of 781 | 465, 212, 466 | 0, 4, 213 |
| Stall at the killed primary | 316, 467, 773 | 395, 231, 605 |
| Stall at the killed leader | 234, 280, 458 | 114, 0, 0 |
| Readings per CPU-second, thousands | 27.3, 25.7, 26.3 | 27.8, 28.2, 26.2 |
| Largest RSS, MiB | 718, 700, 704 | 691, 676, 692 |

Every run of `b04d07a7` misses P9, whose bound on one machine is 25% + 10 ms. The median flow's p99 changed by +46, -5 and
+22 ms. Its stall at the killed leader, its change stall during a fault and its RSS are higher than in every run of 0.2.0.
The host was contended during its second run, and during the first and third of 0.2.0.

## 80 machines, before `cf3be7ac`

`bin/penstock bench redwater --set warmup=50s`, with its [roles](../docs/benchmarking.md#several-machines) on 41 three-core machines: 1.5M readings/s from 40,000 sites
and 1,000 changes, against 80 data and 3 control servers on two-core virtual machines. Their speeds vary by up to a factor of two, their hosts take a tenth
of their processor time on average, and a round trip takes 2 to 3 ms. The two runs had different machines.

| | `2dab33c8` | `b159587b` | Goal |
| --- | --- | --- | --- |
| Readings per CPU-second, thousands | 38.8 | 38.6 | 70 |
| Latency p50, ms | 18 | 20 | |
| Latency p99, ms | 88 | 111 | 30 |
| Change stall p90, ms | 43 | 47 | |
| Change stall p99, ms | 194 | 118 | 25 |
| Change stall maximum, ms | 537 | 234 | 100 |
| Control stall p99, ms | 43 | 83 | |
| Raw maximum in a change's window, ms | 606 | 304 | |
| Raw maximum with no change, ms | 323 | 527 | |
| Submission to active, median, ms | 61 | 54 | 30 |
| Submission to active, maximum, ms | 345 | 420 | |
| Largest RSS, MiB | 830 | 848 | 1,536 |

Every goal but that for memory is missed, and so are P9 and P11. The slowest changes coincide with periods in which a host takes up to half of one machine's processor time.
Against an equal window just before it, the median change adds 2 ms to the largest latency of its flows. The machines' network tunnels use more processor time than the server,
and that time is not counted. [The journal](tail-latency.md) has the causes.

**Faults.** Three runs of 135 s at `bc2662e` had no changes. The primary of the third busiest pipeline paused for 3 s, that of the busiest was
killed 20 s later, and a stateful junction's got SIGTERM after another 20 s. Then every sink stalled for 30 s. The fault rows
are raw maxima, which include any earlier backlog.

| | Runs | Goal |
| --- | --- | --- |
| Paused server, s | 104.5, 3.7, 21.0 | 1.5 |
| Killed server, s | 96.2, 2.0, 20.5 | 0.3 |
| SIGTERM, s | 77.1, 0.8, 8.2 | 0.1 |
| Stalled sinks: largest latency, s | 61, 52, 61 | caught up 30 s after the stall |
| Reports of a refused or reconnected source outside the faults | 106, 0, 0 | 0 |
| Largest RSS, MiB | 1,343, 1,023, 1,285 | 1,536 |

In the first and third runs the overload spread: saturated servers were declared silent, and their pipelines then saturated
their successors. Every reading was delivered. [The journal](failover.md) has the same faults on ten servers.

**Scale.** The same load for each server, with the pipelines, sites and keys in proportion; three runs of 40 s at `1db8359`,
and for 80 servers at `bc2662e`. No run searched for the highest rate.

| Data servers | Thousand readings per CPU-second | Latency p99, ms | Change stall maximum, ms |
| --- | --- | --- | --- |
| 10 | 28.3, 28.0, 28.2 | 105, 88, 97 | 191, 210, 204 |
| 20 | 28.5, 28.3, 29.1 | 117, 158, 130 | 121, 74, 105 |
| 40 | 29.5, 29.2, 28.7 | 174, 164, 138 | 205, 307, 158 |
| 80 | 31.8, 31.9, 31.6 | 222, 264, 256 | 431, 1,615, 488 |

**Burst.** One run of `bin/penstock bench burst` at `1db8359`, shortened to 110 s: a tenth of the sites backfill 20 s, and then
all send 15M readings/s for 60 s. All 1,020M readings were delivered, but the goal is missed. The cluster accepted 6.9M a second
near the end of the burst, the oldest record was 178 s late, and three servers were declared silent. During the backfill
the median flow's largest latency rose from 0.15 to 0.8 s. The largest RSS was 1,368 MiB. The sources' machines were busy
too, so 6.9M is a lower bound. A second run, at `bc2662e`, has no verdict, because one source ran out of memory for its unsent
readings. In it twelve servers were declared silent, and the largest RSS was 1,477 MiB.

## One machine, up to 0.4.0

`single`:

| | `a9158082` |
| --- | --- |
| Readings per CPU-second, thousands | 474, 511, 520 |
| Latency p50, ms | 6.9, 6.7, 6.5 |
| Latency p99, ms | 14.8, 14.4, 12.4 |
| Change stall maximum, ms | 44, 35, 3 |
| Submission to active, median, ms | 30, 27, 26 |
| Submission to active, maximum, ms | 100, 79, 79 |
| Largest RSS, MiB | 852, 858, 859 |

That is 5 to 9% fewer readings per CPU-second than the alternating runs of 0.3.0. Three further runs gave 491,000, 524,000 and 487,000, and a p99 of
1,065 (on a contended host), 13.1 and 13.1 ms. A later commit was measured only on [a contended machine](#a-contended-machine), and was slower.

`acceptance`:

| Milliseconds | `b04d07a7`† |
| --- | --- |
| Latency p50 | 12.1, 18.6, 13.6 |
| Latency p99 | 44, 61, 52 |
| Change stall maximum, 14 to 19 changes outside faults | 26, 49, 37 |
| Raw maximum in those changes' windows | 41, 92, 74 |
| Raw maximum with no change, of all flows | 168, 247, 263 |
| Change stall maximum during a fault | 316, 467, 773 |
| Submission to active, median | 30, 51, 42 |
| Submission to active, maximum | 156, 170, 168 |
| Largest p99 increase outside the scope | 622, 138, 212 |
| Flows beyond P9's bound, of 781 | 465, 212, 466 |
| Stall at the killed primary | 316, 467, 773 |
| Stall at the killed leader | 234, 280, 458 |
| Readings per CPU-second, thousands | 27.3, 25.7, 26.3 |
| Largest RSS, MiB | 718, 700, 704 |

This release was measured only on [a contended machine](#a-contended-machine). Every run above misses P9, whose bound on one machine is 25% + 10 ms. The host was contended during the second run.

### A contended machine

The latest commit measured, `99de8f9a`, alternated with 0.3.0. The `single` and `acceptance` commands above ran side by side, on 12 and 20 cores.
In each run of about 80 s the virtual processors waited 207 to 590 s for the host, so the latencies do not describe an idle machine.

| | `99de8f9a` | 0.3.0 |
| --- | --- | --- |
| Wait for the host, s | 473, 386, 207 | 590, 321, 252 |
| `single`: readings per CPU-second, thousands | 448, 479, 469 | 595 (overloaded), 516, 505 |
| Latency p99, ms | 4,653, 786, 166 | 14,680, 110, 54 |
| Change stall maximum, ms | 1,274, 873, 322 | 1,332, 155, 107 |
| Submission to active, median, ms | 57, 80, 66 | 147, 58, 54 |
| Reports of P11's time bound | 8, 11, 2 | 45, 0, 0 |
| Largest RSS, MiB | 1,356, 828, 833 | 764, 542, 549 |
| `acceptance`: readings per CPU-second, thousands | 31.6, 33.4, 31.1 | 39.0, 33.3, 32.5 |
| Latency p99, ms | 309, 279, 166 | 2,179, 145, 133 |
| Change stall maximum outside faults, ms | 70, 408, 155 | 1,996, 180, 332 |
| Submission to active, median, ms | 78, 103, 75 | 168, 96, 83 |
| Flows beyond P9's bound | 0, 685, 187 | 120, 671, 169 |
| Raw maximum at the killed primary, ms | 2,863, 3,571, 1,686 | 3,834, 3,928, 1,283 |
| Largest RSS, MiB | 991, 942, 985 | 1,055, 736, 704 |

In the last two pairs `single` has 7% fewer readings per CPU-second than 0.3.0, and both workloads have a higher p99 and RSS.
These runs cannot separate a regression in latency from the contention.
