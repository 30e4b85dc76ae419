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
