# The tail of `redwater`

**Problem.** On 80 two-core machines the change stall had a p99 of 158 ms, and windows without a change 75 ms. The cause was unknown.

## Attribution

Each stage records its own slow occurrences (`DelayLog`), and `bench` joins them with the slowest windows by time and placement. This is the design of
`433bfb6`, whose journal has the alternatives. It now also tells a wait for a processor (`descheduled`) from any other stop (`suspended`), explains
the slowest changes, and gives the stall for each kind of change.

The stall statistic had a fault. It subtracted windows in which a change's backlog was still draining, so a repartitioning that delayed
records by 4 s had a stall near 0. Such windows no longer count as quiet. That can only raise a stall.

## Question 1, for ten servers

On one idle 32-core machine the largest stall is 26 to 49 ms, so the tail does not appear there. On a shared one, all five slowest windows were simultaneous syncs
on the common disk, which separate machines do not have. What delays records when each server has two cores, its own disk and a real network? How much
of it belongs to the load processes, to the servers' collector, and to the machines? `eighth` is the smallest workload with the same load for each server.

One run for each row at `5aeecfd9`, with four sources and two sinks on four-core machines. Packets pass through tunnels that use the machines' cores,
and the machines differ in speed. Times are in ms.

| Servers | Load processes | Latency p99 | Stall p99 | Control stall p99 | Server pauses over 5 ms | Thousand readings per CPU-second |
| --- | --- | --- | --- | --- | --- | --- |
| G1, heap from 256 MiB | G1 | 57 | 129 | 45 | 131 | 34.4 |
| G1, heap from 768 MiB, 384 MiB young, pre-touched | ZGC | 47 | 74 | 62 | 74 | 35.7 |
| Shenandoah, 1 GiB, pre-touched | ZGC | 113 | 173 | 95 | 17 | 31.6 |

- **Waiting for a core is the most frequent stop of the shard.** In the first row it had 95 such waits over 15 ms, against 13 computations, 9 collections and 8 suspensions.
  The shard ran for 0.33 s a second and waited for 0.18. The log writer ran for 0.06 and waited for 0.09, and that wait is part of the 351 syncs over 15 ms.
- **The machines set a high floor.** A program that does only the I/O had a p99 of 25 to 54 ms on the same machines, by load machine, and maxima of 44 to 137 ms.
  The hosts took up to 0.66 cores from a server, and up to 2.3 from a source.
- **A new or removed consumer usually has no baseline**, so its whole latency is its stall: a median of 33 and 23 ms in the second row, against 0 for every other kind.
  These are a fifth of the changes. So a p99 of 25 ms needs a largest latency below the floor's p99.
- **Wrong guess: a concurrent collector.** Shenandoah's thread takes one of the two cores. Waits over 15 ms rose to 433.
- **Wrong guess: the load processes' collector.** With G1 they had 8 pauses over 15 ms. With ZGC they had none, but late sends over 15 ms rose from 85 to 295. They keep G1.
- All three runs failed P7, because `bench` did not declare `redirectBacklog` when it moved a sink to another host, and 20 to 25 such changes were refused. On one
  machine all sinks have the same host. It now declares it.

**Decision.** The heap starts at its maximum, and 35 to 40% of it is young. These are percentages so that they follow `-Xmx`. It is not pre-touched, so an idle server stays small.

## Question 2, for ten servers

Linux lets a thread ask for a short time slice, with which it preempts others when it wakes. Does that shorten the waits of the shard and the log writer beside the
tunnel's threads, which one machine does not have? Half of the servers get it in one run, and the other half in a second.

| Servers | Slice of the shard and log writer | Shard's wait, s a second | Log writer's wait | Waits over 15 ms | Cores taken by the host |
| --- | --- | --- | --- | --- | --- |
| Odd | 0.4 and 0.1 ms | 0.271 | 0.097 | 358 | 0.24 |
| Odd | Default | 0.220 | 0.106 | 68 | 0.09 |
| Even | 0.4 and 0.1 ms | 0.242 | 0.088 | 81 | 0.06 |
| Even | Default | 0.214 | 0.106 | 94 | 0.12 |

It does not. The log writer gains less than the shard loses, so it was not built. The long waits follow the time that the host takes. The two runs had the new heap
settings and other machines. Their stalls had a p99 of 124 and 96 ms, and they had 104 and 105 pauses over 5 ms, so a gain in the stall from the heap is not shown.

What remains is fewer packets, because the machines use 0.6 cores outside the server at 30,000 TCP segments a second, and moving work off a machine
that loses a large part of a core to its host.

## Question 3, for 80 servers

Data servers now open their sessions ahead of changes. With ten, most pairs are connected anyway, so only 80 show what that gains and what 79 sessions cost.
What is the change stall of `redwater` with them, and do the same causes lead?

One run at `2dab33c8` with 1,000 changes, 28 sources and 12 sinks on three-core machines. The leader and two data servers ran a flight recording, which
turned off their ahead-of-time cache.

| ms | p50 | p90 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| Latency | 18 | 35 | 88 | 3,359 |
| Change stall | 0 | 43 | 194 | 537 |
| Control stall | 0 | 0 | 43 | 118 |
| Submission to active | 61 | 127 | 248 | 345 |

- **The slowest changes coincide with episodes of single machines.** For 10 to 100 s a host takes up to half of a machine's processor time, against a mean of a tenth. Of the 20 slowest
  changes, 14 lead to six such data servers and 6 to three sources. None names a gate or a handshake, and the kind of change does not matter.
- **This explains the five servers of the first run.** A machine that uses one of its two cores looks half idle, but its idle time was 0.2 cores, because the host had the rest.
- **The health model missed them.** They got about half of what they asked for, and the limit is 35%. Balancing kept the costliest pipeline on one of them, which was then 3.3 s late, and moved work onto two.
- **The benchmark hid 104 changes.** It took a server that was `recovering`, while balancing copied a replica to it, for an unplanned fault. With them left out the p99 was 216 ms. Only a server
  that is down now excuses a change, so moving work off a slow server cannot improve the figure by hiding it.
- **Wrong guess: one allocation site.** The recording gave `Arrays.copyOf` 67% of 70 MB/s. That was the weight of a thread's first sample; no site has more than 9%.

## Question 4, for 80 servers

The kernel reports the time that the host takes (`steal`), and it is the same for all processes of a machine, so it cannot blame one server of a local cluster.
Does moving primaries off a machine with over 30% of steal, and twice that of its peers, remove more delay than the moves add? An episode hits about one machine in ten
during a run, and cannot be caused from inside, so this needs 80. Runs with and without the signal alternate on the same machines.

One pair at `b159587b`, with new processes for each run on the same machines. The second has the signal, which is commit `01a7b6b6`.

| ms | Latency p99 | Stall p99 | Stall maximum | Control stall p99 | 50 ms slots of a flow above 200 ms | Servers declared slow |
| --- | --- | --- | --- | --- | --- | --- |
| Without | 111 | 118 | 234 | 83 | 0.16% | 0 |
| With | 221 | 285 | 1,421 | 109 | 1.98% | 108 |

It does not, so it was not adopted, and the other two pairs were not run.

- **Wrong guess: steal predicts the delay.** A half second had a commit above 60 ms with a probability of 1 to 4% up to 35% of steal, and of 15 to 30% only from 50%. A tenth of all samples
  exceed 30%. A limit of 50% would cover about a sixth of those half seconds.
- **The successors have no room.** A server uses 1.07 of its two cores, of which 0.6 are the machine's network, and the host takes 0.2. The slowest flows of the second run were probably on
  overloaded successors. So the tail is steep in the load of one machine, and less work for each server is the remaining lever.

## What a change adds

The stall's baseline comes from the 24 s before the first change, and an episode that starts later counts as a stall. So I compared each change's window, from its submission
until 150 ms after `active`, with an equal window just before it. These are the largest latencies of all flows of its ingestors, in the two runs without the signal.

| ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| During the change | 38, 40 | 88, 110 | 252, 198 |
| Just before it | 35, 38 | 80, 101 | 202, 223 |

The median difference is 2 ms. It is 5 and 9 ms for twelve operations, which have most of the gates above 40 ms, and 0 and 13 ms above 400 consumers. With ten changes a second the earlier window
overlaps other changes, so this does not show what a change costs outside its scope. A new consumer has no baseline, and its median "stall" of 31 to 33 ms is the ordinary largest latency of half a second.
On these machines the goal of 25 ms is therefore out of reach of any work on the change itself.

A profile of three local servers at this load is flat: the shard has 69%, the log writer 17% and the compiler 9%. About half is spent once for each cycle or entry, and not for each request.

## Question 5, for ten servers

The interval between cycles is 24 ms times the shard's utilization, up to 10 ms. These servers are all near that limit, so one that loses processor time cannot batch more.
What do 36 ms times the utilization, up to 24 ms, save in the server and in the machine's network, and what do they do to the median and the tail? One machine has no
tunnels and no contended hosts. Ten servers have both, and three pairs of runs alternate on them.

The build was `172129b0` with the two constants as properties. Times are in ms, and the runs are in order.

| Interval | Thousand readings per CPU-second | Idle cores of a machine | Most cores taken by a host | Latency p50 | Latency p99 | Stall p99 | Stall maximum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24, up to 10 | 33.1, 32.5, 33.9 | 0.61, 0.59, 0.63 | 0.22, 0.25, 0.30 | 16.4, 16.9, 17.5 | 83, 69, 68 | 177, 74, 96 | 256, 102, 152 |
| 36, up to 24 | 36.3, 36.6, 37.1 | 0.70, 0.75, 0.79 | 0.53, 0.16, 0.05 | 19.7, 17.7, 17.7 | 100, 52, 49 | 227, 67, 70 | 322, 123, 77 |

The longer interval gives 10% more readings per CPU-second and a tenth fewer packets, for 0.2 to 3.3 ms at the median. The tail follows the hosts more than the interval, so no gain is shown there.
It is not adopted yet: two wrong answers are open, and its cost for containment and overload, where the interval would reach 24 ms, is not measured. It is the first change to try,
for servers with fewer than four cores. The next ones are one sync for each cycle on a follower (17% of the process is the log writer), and retention's compression on one replica instead of three (7%).

## The compiler's trap limits

Limits of 0 also disable intrinsics, so each capturing lambda is allocated through a native call: 4.8% of the samples. My guess was that lifting them would save 15%.
Three two-core servers ran the load of `eighth` for 80 s, once for each row and two rows at a time. The figures are for one server in the last 24 s.

| Flags | Shard, cores | Optimizing compiler, cores | Thousand readings per CPU-second | Latency p50, ms |
| --- | --- | --- | --- | --- |
| Limits of 0 | 0.237 | 0.044 | 49.6 | 5.4 |
| `PerMethodTrapLimit=1` | 0.233 | 0.104 | 44.5 | 4.4 |
| The JVM's limits, without branch profiles | 0.228 | 0.095 | 46.3 | 5.7 |
| The JVM's limits | 0.237 | 0.123 | 43.0 | 4.7 |

The shard's time did not fall, probably because a faster shard shortens its cycle, and the compiler's doubled. The flags stay. A server that has run for an hour is still not measured.
