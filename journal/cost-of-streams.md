# What streams and the decision log cost

2fb09093 against d5abe0c7, three alternating runs each on an otherwise idle 32-core machine. The changes were measured together, not alone.
The first two workloads ran at the same time on 16 cores each. The old commit's runs waited longer for the host's CPUs, which may favor the new one.

| Workload | Quantity | 2fb09093 | d5abe0c7 |
| --- | --- | --- | --- |
| A filter edit before 2M open windows | Stall in the first 5 s, ms | 16,136, 15,786, 16,358 | 240, 251, 255 |
| An edit between 350 ingestors and 400 consumers | Longest wait of other changes, s | 2.4, 2.9, 2.4 | 6.3, 5.1, 13.3 |
| | Elections | 0, 0, 0 | 1, 0, 1 |
| `single`, 30 s, 70 changes | Thousand readings per CPU-second | 507, 583, 554 | 557, 576, 560 |
| | Largest change stall, ms | 46, 10, 7 | 27, 31, 13 |
| | Median time to active, ms | 26, 23, 26 | 26, 25, 26 |
| `acceptance`, 36 s, 60 changes | Latency p99, ms | 32, 27, 36 | 43, 37, 29 |
| | Largest change stall outside faults, ms | 21, 20, 93 | 19, 25, 25 |
| | Largest time to active, ms | 152, 161, 186 | 194, 208, 194 |
| | Flows beyond P9 | 49, 374, 297 | 236, 137, 519 |
| | Largest p99 increase outside the scope, ms | 25, 90, 83 | 144, 83, 326 |

Every run of `single` and `acceptance` passed its safety checks. About 5 s after the split, only 401,000 to 455,000 of the 2M old parts had arrived.
The wide edit is a regression; `decision-log.md` has its profile.

At ee24c4bb, 21 of the `streams` seeds 20,001 to 40,000 fail: 12 by order, 5 by mixed revisions, 2 by a change that does not retire, 1 by a missing reading and 1 by a wrong
`partial`. None is diagnosed, so some may be errors of the checker. On 2fb09093, 1,452 of 2,000 fail.
