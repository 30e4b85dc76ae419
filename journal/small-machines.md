# Packets on small machines

## Problem

The first run of an eighth of `redwater` on ten two-core virtual machines was correct and slow: p50 37 ms, p99 5.8 s.
A server used 0.7 to 0.9 cores, and the machine's network tunnel another 0.5, about 50 µs for each of 10,000 packets a
second. The profile of the protocol thread was flat; JSON decoding was 1.6% of the process. So the cost is packets.

## Attempts

Each row is one run, and the machines differ in speed by up to a factor of two. Changes in one row were not measured
alone. Latencies are in ms. "Nice" lowers the priority of the compiler threads.

| Run | Change | p50 | p90 | p99 | Stall p99 |
| --- | --- | --- | --- | --- | --- |
| 10 servers | None; 20 s warm-up | 37 | 481 | 5,800 | 1,022 |
| | One flush per commit latency, one entry per flush, two peers per server; 50 s warm-up | 13 | 48 | 299 | 931 |
| | The same, nice, slower idle heartbeats | 13 | 34 | 155 | 121 |
| | The second row with nice and ZGC | 11 | 38 | 128 | 377 |
| | That cluster again, warm | 9 | 19 | 56 | 172 |
| 80 servers | All of the above, ZGC | 26 | 352 | 55,837 | 3,354 |
| | Small requests through one primary; layout requests after 800 ms instead of 400 | 23 | 163 | 23,986 | 1,647 |
| | Paced sinks, 32 consumers per server instead of 64, off-heap cache, G1 | 24 | 223 | 43,254 | 431 |
| | Less inlining and no uncommon traps | 25 | 123 | 1,204 | 1,614 |
| | That cluster again, warm, at half the rate | 12 | 27 | 51 | 112 |

- The first step is confounded with the longer warm-up. The compiler took 30 CPU-seconds in the first minute, and still
  15 to 40% of a core after two, until its flags were changed.
- A partition used to append while fewer than two entries were uncommitted. A request could then wait for a commit and
  again for the flush. Appending just before the flush removes that wait.
- Partitions did not relieve a hot ingestor: each site sent a packet to each, so every primary saw the whole request rate.
  The first version of forwarding left the gateway on any stall, which quadrupled the packets of an overloaded server.
  It now leaves only on a refusal or a new layout.
- A stalled client opened a TLS connection to another server to ask for the layout, which added handshakes to overload.
- ZGC and G1 were not distinguishable, and ZGC's RSS was 1.2 GiB against 0.6 to 0.8. G1 stays.
- Nice is not a default: it needs `-XX:ThreadPriorityPolicy=1`, which warns for other users than root, and its gain rests
  on one pair of runs.

## What limits it

At the full rate the median server is 75% busy, and the busiest 95%. Sites alone cause 45% of the packets: 140,000
requests a second, each with its answer and TCP acknowledgement. The tail comes from the few servers that hold a hot
pipeline beside their equal count of others. The next step is placement by measured traffic. It was not built, because a
move reconnects sources outside any change's scope, and so needs an operator's command or an overload threshold.

## Packets by connection

TCP segments a second in both directions, on one of ten servers with an eighth of `redwater`, at 2,190 requests a second:

| Sites | Other servers | Sinks |
| --- | --- | --- |
| 6,220 | 1,830 | 1,620 |

A site's request costs 2.8 segments: the request, the answer, and the TCP acknowledgement of the answer, which a site that
sends twice a second cannot combine with anything. That is the floor. The tunnel's processes and kernel threads took about
0.7 cores, as much as the server itself. So no change to replication can bring these machines under 50%.

## Baseline

The tag `baseline` is `5ae2498`: the product before any tuning, with its formatter and static-check findings fixed.

On an idle 32-core machine, three runs gave 251,000 to 261,000 readings per CPU-second for `single`, with a p99 of 14 to
23 ms and a largest change stall of 36 to 41 ms. `redwater` on one machine (`acceptance`) gave 26,000 readings per
CPU-second, a p99 of 291 to 791 ms and a largest stall of 231 to 828 ms.

## What the tuning cost

On `acceptance` the tuned version uses 20% less processor time and has worse latency: p50 20 ms against 5, and p99 451 to
3,539 ms. Sink pacing and the listener's polling are the likely causes of the median. The protocol threads are 86 to 97%
busy, so the tail follows the speed of compiled code. Single runs on a shared machine:

| Variant | p90, ms | p99, ms |
| --- | --- | --- |
| Defaults | 4,489 | 17,039 |
| Flushes up to 40 ms apart instead of 8 | 5,046 | 9,437 |
| The JVM's own inlining and trap limits | 101 | 438 |

The compiler flags helped on two-core machines and at a first change, and seem to hurt a saturated server. They stay until
alternating runs decide it. That guess, and the guess that the single protocol thread was the root cause, were wrong: see
[many-pipelines.md](many-pipelines.md).

## A handshake storm

With 40,000 sites, every run began with 10 s of latency, and the two hottest pipelines stayed up to 60 s behind until the
load ended. A producer connected to its primary only with its first request, so all handshakes came at once. Each producer
that then waited 800 ms asked another server for the layout, with a new handshake every 500 ms, which kept the stall going.
This follows from the code and the timing; the handshakes were not counted.

A producer now connects when it opens, gives a handshake 4 s, doubles the timeout of its layout requests, and asks less
often once a stall is longer than a failover. In the next run the median flow's worst latency in the first 5 s was 0.3 s
against 10.3 s. The four changes were not measured alone.
