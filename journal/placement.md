# Placement by measured cost

## The problem

Placement counted primaries. With Zipf rates on ten two-core servers, TCP segments per server ranged from 17,000 to 42,000
a second, and almost all of the worst latency windows were on the one or two servers that held the hottest pipeline beside
an equal count of others. The load shedder never acted: it waited for 30 s above 90% utilization, and then chose a log
without knowing its traffic. All logs of a primary also had the same two followers, so a failure gave each of them half a
server's load.

The goal is a busiest server within 1.25 times the median, reached within seconds, by moves that sources do not notice.

## What to balance

| Option | Outcome |
| --- | --- |
| The shard's utilization | Not built. It does not say which log to move. A busier shard also has longer cycles and spends less per record, so it understates differences, and compilation distorts it during the first minute. |
| Measured time for everything | Not built. Sockets, replication and syncs are shared by all logs of a cycle, and timing them per log would add clock reads to each request. |
| Measured time for evaluation, and counts times constants for the rest | Chosen. A cost is nearly the same on every server, so the leader can predict a move's result and need not wait for averages to settle. |

The constants are in `UsageMeter`, `TaskCostMeter` and `GatewayMeter`. Two come from profiles on ten servers: a source
request costs about 150 µs, and a follower costs about a fifth of a primary per entry. The division of the 150 µs into 110
for the socket and 40 for the partition, and the costs of bytes and deliveries, are estimates. A native producer sends the
requests for all partitions through one of their primaries, so the leader divides the socket's part by the partition count.

Evaluation time is measured per pipeline and divided among its tasks by input records. That is wrong when one junction of
a pipeline is far costlier than its others and they are in different units; the server's total is still right.

Utilization remains as a guard. An overloaded server receives nothing, and one that stays overloaded has its cost
multiplied, which covers a slow or shared machine. The factor outlasts the overload by ten minutes, because the load would
otherwise return as soon as it had left.

## What to move

- Each move must lower the higher cost of its two servers by 2.5% of the source's. With steady costs that cannot cycle.
- The reference is the lower of the mean and the median. A few indivisible hot partitions raise the mean, and the median
  alone misses a cluster in which four of ten servers are idle.
- A server keeps its costliest unit. Without this rule, a hot pipeline moves to any server whose load is lower than that of
  its present neighbors, and the same question then arises there.
- A unit with a lookup table or an external source stays. Its successor would first load the table or subscribe again, which
  has no small bound, and a broker may drop messages meanwhile.
- A hand-over to a follower is one generation and no copy. Moving to another server is a copy and three generations, so it
  waits twice as long, and is chosen only if every hand-over gains less than a third as much or unbalances its target.

In the control plane's simulation, with Zipf costs that appear at once, the ratio of the busiest to the median server was:

| Servers | Pipelines | Placed by count | 25 s later |
| --- | --- | --- | --- |
| 10 | 44 | 1.72 | 1.11 |
| 40 | 175 | 1.58 | 1.11 |

`BalanceTest` also checks that nothing moves afterwards, nor under peaks of 2 s that rotate among the servers.

Three runs of `bench` with 1,500 to 2,000 producers on one shared machine gave counts, but no usable timings:

| Servers | Peers | Changes | Moves | With a copy | Source retries | Outputs delivered twice |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 4 | 0 | 4 | 0 | 0 | 791 of 3.3 million |
| 8 | 2 | 200 | 8 | 3 | 0 | 1,229 of 4.1 million |
| 6, with HTTP sources | 4 | 60 | 4 | 0 | 0 | 667 of 2.7 million |

## On ten machines

An eighth of `redwater` on ten two-core servers at `93cfca6`, one run on each of two clusters. The steps are cumulative.

| Placement | p99, ms | Longest change stall, ms | Readings per CPU-second | Cores, median and busiest | Segments a second, median and busiest |
| --- | --- | --- | --- | --- | --- |
| No moves, 2 peers | 45.8 | 124 | 39,200 | 0.405, 0.56 | 23,700, 39,100 |
| | 46.1 | 112 | 38,500 | 0.41, 0.53 | 25,100, 36,900 |
| Moves, 2 peers | 45.6 | 104 | 37,100 | 0.445, 0.57 | 26,100, 29,700 |
| | 48.1 | 77 | 36,500 | 0.455, 0.54 | 26,400, 29,000 |
| Moves, 4 peers | 39.4 | 80 | 36,200 | 0.475, 0.53 | 29,600, 34,700 |
| | 42.8 | 55 | 35,500 | 0.475, 0.57 | 28,900, 32,100 |
| Moves, 8 peers | 53.5 | 140 | 33,800 | 0.515, 0.58 | 33,800, 38,100 |
| | 51.2 | 145 | 34,400 | 0.49, 0.56 | 33,600, 35,600 |

Moves alone even out the segments, from 1.65 and 1.47 times the median to 1.14 and 1.10, and cost 5% more CPU in total.
They did not lower the p99 or the busiest server's CPU. With four peers as well, the busiest server has 1.12 and 1.20 times
the median's CPU and 1.17 and 1.11 times its segments, the p99 is 3 to 6 ms lower, and the total CPU is 8% higher than
without moves. Part of the better ratio is therefore a higher median.

Each run with four peers made 15 moves. In one, three of them came a minute after the ramp, one from a server at only 1.08
times the typical cost: a single report above 1.15 started an imbalance, which then lasted while the cost stayed above
1.05. Now the cost must stay above 1.15 for the whole 4 s. That rule is newer than the table. The logs also show a server's
cost rising from 485 to 771 ms/s and falling again within seconds, probably because evaluation is timed by the wall clock,
which includes preemption. Such a peak can still cause a move.

## Peers

A primary's followers spread over `penstock.placement.peers` servers. In the simulation, the eight partitions of one of
nine servers fail over to four servers with four peers. More peers also give the balancer more targets that need no copy. The
expected price was a few hundred segments a second for each further peer. The table shows about 3,000 more for two further
peers, and 2 to 3% more CPU. Four is the default for its lower p99 and stalls; eight were worse than two.

## Not built

A planned move does not open the successor's sink connection in advance, and does not drain the emitter first, which is
why a sink receives some outputs twice. Followers already compile the primary's junctions.
