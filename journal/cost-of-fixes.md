# What the fixes after 0.2.0 cost

`bin/penstock bench single --set duration=30s --set changes.at=9s --set changes.count=70`, at 1.5M readings/s on one idle machine with 32 cores.
The commits alternated, and every run passed.

| | `61e4424` (0.2.0) | `caa4e3df` |
| --- | --- | --- |
| Thousand readings per CPU-second | 484, 536, 537 | 535, 548, 527 |
| Latency p99, ms | 15.1, 13.5, 13.2 | 12.5, 12.0, 12.4 |
| Longest change stall, ms | 19.4, 46.8, 42.9 | 10.5, 51.5, 10.0 |

A second series, after the fixes for shared sinks, barrier alignment, clock steps and stalled disks:

| | `61e4424` (0.2.0) | `a05850ad` |
| --- | --- | --- |
| Thousand readings per CPU-second | 511, 573, 568 | 544, 550, 583 |
| Latency p99, ms | 13.6, 12.1, 11.2 | 12.5, 11.5, 11.6 |
| Longest change stall, ms | 13.2, 59.7, 7.1 | 32.1, 8.3, 48.0 |

`caa4e3df` has the emitters' leases and the subscription budget, and lacks the leader's own thread. `single` has one busy, stateless pipeline, so it does
not show what the fixes cost sparse flows, windows, shared sinks or wide graphs. Each bug's file states its other costs.

## Third series: `b04d07a7`

The commits alternated on an otherwise idle 32-core AMD EPYC virtual machine, 0.2.0 first. Each round ran
`bin/penstock bench acceptance --set duration=36s --set changes.count=60` and then the `single` command above. No run violated safety.
The virtual CPUs waited for the shared host for 4, 80 and 3 s in all in the rounds of `b04d07a7`, and for 73, 4 and 26 s in those of 0.2.0.

`single`:

| | `b04d07a7` | `61e4424` (0.2.0) | Goal |
| --- | --- | --- | --- |
| Readings per CPU-second, thousands | 579, 533, 574 | 576, 566, 531 | 5 × the best peer |
| Latency p50, ms | 5.9, 6.7, 6.0 | 6.4, 6.5, 7.0 | |
| Latency p99, ms | 11.2, 13.1, 11.3 | 11.8, 12.4, 12.4 | 1/5 of the best peer's |
| Change stall maximum, ms | 14, 48, 35 | 36, 13, 15 | 1/20 of Flink's |
| Submission to active, median, ms | 25.9, 27.1, 23.4 | 22.5, 23.1, 26.3 | |
| Submission to active, maximum, ms | 67, 69, 64 | 61, 63, 65 | |
| Largest RSS, MiB | 583, 574, 574 | 565, 576, 571 | |

`acceptance`:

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

In `single` all ranges overlap. In `acceptance` three do not, and `b04d07a7` is worse in each:

- The stall at the killed leader is 234 to 458 ms, against 0 to 114. The raw maxima are 401, 526, 721 against 184, 126, 501, which overlap.
- The change stall during a fault is 316 to 773 ms, against 129 to 231.
- The largest RSS is 700 to 718 MiB, against 676 to 692.

More flows exceed P9's bound too (median 465 against 4), also in the two rounds with little host contention, although the ranges
overlap by one flow. The causes were not investigated. The killed servers differed between runs.

## Earlier figures from docs/performance.md

`bin/penstock bench single --set duration=20s --set changes.at=6s --set changes.count=70`: 1.5M JSON readings/s. The changes'
windows overlap, so one delay counts for several.

| | `441c39f` | `595df4b` | Goal |
| --- | --- | --- | --- |
| Readings per CPU-second, thousands | 539, 511, 513 | 514, 561, 565 | 5 × the best peer |
| Latency p50, ms | 6.5, 6.9, 6.8 | 5.4, 5.6, 5.4 | |
| Latency p99, ms | 11.7, 14.4, 13.2 | 14.1, 10.7, 11.6 | 1/5 of the best peer's |
| Change stall maximum, ms | 7, 54, 38 | 58, 7, 39 | 1/20 of Flink's |
| Submission to active, median, ms | 26, 27, 27 | 24, 23, 25 | |
| Submission to active, maximum, ms | 54, 69, 69 | 68, 48, 69 | |

`bin/penstock bench acceptance --set duration=36s --set changes.count=60`: 300,000 readings/s on 5 data servers, with a
killed primary and a killed leader.

| Milliseconds | `bc2662e` | `baseline` |
| --- | --- | --- |
| Latency p50 | 8, 7, 10 | 6, 8, 6 |
| Latency p99 | 46, 35, 50 | 5,833, 322, 3,408 |
| Change stall maximum, 16 to 19 changes outside faults | 37, 20, 54 | 6,686, 121, 3,751 |
| Raw maximum in those changes' windows | 44, 39, 54 | 6,726, 186, 4,069 |
| Raw maximum with no change, of all flows | 65, 70, 77 | not reported |
| Change stall maximum during a fault | 345, 278, 460 | 8,045, 9,735, 4,534 |
| Submission to active, median | 30, 24, 42 | 46, 55, 44 |
| Submission to active, maximum | 149, 115, 390 | 179, 202, 177 |
| Largest p99 increase outside the scope | 45, 42, 43 | 11,462, 11,577, 8,257 |
| Flows beyond P9's bound, of 781 | 32, 433, 447 | 323, 354, 399 |
| Stall at the killed primary | 341, 296, 483 | 11,515, 13,368, 7,806 |
| Readings per CPU-second, thousands | 30, 32, 31 | 25, 23, 23 |
| Largest RSS, MiB | 696, 677, 693 | 1,371, 1,609, 1,558 |

Every run misses P9, whose bound on one machine is 25% + 10 ms. The median flow's p99 rose by 8, 17 and 17 ms.
