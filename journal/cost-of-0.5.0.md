# What the fixes of 0.5.0 cost

`single` and `acceptance` alternated with 0.4.0 on an otherwise idle machine, three runs each, at two commits. [Performance](../docs/performance.md) has the commands, and the runs at `e6e330fe`.
These are the runs at `5e22330a`, during which the host was busier:

| | `5e22330a` | 0.4.0 |
| --- | --- | --- |
| Wait for the host in about 140 s, s | 8, 7, 12 | 69, 88, 7 |
| `single`: readings per CPU-second, thousands | 518, 389, 436 | 386, 362, 536 |
| Latency p99, ms | 11.5, 31.9, 21.8 | 33.0, 36.1, 11.1 |
| Change stall maximum, ms | 9, 17, 28 | 13, 24, 1 |
| `acceptance`: readings per CPU-second, thousands | 25.6, 25.3, 24.7 | 25.0, 24.8, 24.8 |
| Latency p99, ms | 63, 262, 200 | 270, 213, 161 |
| Change stall maximum, ms | 18, 91, 350 | 119, 76, 46 |
| Submission to active, maximum, ms | 219, 222, 246 | 266, 313, 215 |
| Flows beyond P9's bound | 411, 151, 498 | 417, 27, 432 |

Neither set shows a cost in throughput or latency beyond the spread between runs. In `acceptance`, more flows exceeded P9 than with 0.4.0 in five of six pairs,
and at `e6e330fe` the slowest change took 23 to 81 ms longer to become active. Neither was traced. These workloads do not measure the costs that the single fixes record for replays, guards, sorts and connectors.

An hour of `bench soak` passed at `5e22330a`, with 72M readings and a load average of 80 to 200 from other programs. P9 was exceeded 17 times and P11 12 times, and the longest stall outside a fault was 623 ms.
Only the disk's usage grew, which the default retention permits.
