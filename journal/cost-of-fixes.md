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
