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

Two runs of `bench` with 2,000 native producers on one shared machine gave counts, but no usable timings:

| Servers | Peers | Changes | Moves | With a copy | Source retries | Outputs delivered twice |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 4 | 0 | 4 | 0 | 0 | 791 of 3.3 million |
| 8 | 2 | 200 | 8 | 3 | 0 | 1,229 of 4.1 million |

In both runs the last move came within the first 30 s of the load.

## Peers

A primary's followers spread over `penstock.placement.peers` servers. In the simulation, the eight partitions of one of
nine servers fail over to four servers with four peers. Each further peer costs a frame and an acknowledgement per cycle,
a few hundred segments a second against the tens of thousands that sources cause, and gives the balancer more targets
that need no copy. The default of four rests on that calculation.

## Not built

A planned move does not open the successor's sink connection in advance, and does not drain the emitter first, which is
why a sink receives some outputs twice. Followers already compile the primary's junctions.
