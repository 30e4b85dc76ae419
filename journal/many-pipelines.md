# Many small pipelines on one server

**Method.** `redwater-local` cut to 3 servers with the same load on each (210 pipelines, 180,000 readings/s in 14,000
requests), on 14 cores of a shared machine. One run for each row, so differences under a third are noise.

## Problem

`acceptance` had a p99 of seconds. A request of 12 readings was almost always an entry of its own, which cost the event
loop about 115 µs over its three replicas and its tasks. The profile was flat, and mostly cache misses.

The wrong guess was that the loop had to be faster, or be several loops. It was unstable at any speed: each iteration read
all sockets but gave the tasks only 0.5 ms, one entry for each lane. So an overloaded server kept accepting one entry for
each request, and its consumers fell behind without limit. That also explains why a longer limit on the flush interval had
not helped: the interval followed the commit latency, which stayed low.

## Overload

| Version | p50, ms | p99, ms | Maximum, ms | Maximum while the JVM warms up, ms |
| --- | --- | --- | --- | --- |
| Before (the profiler and a heap histogram ran) | 29 | 434 | 737 | 4,514 |
| Woken lanes run first, and the flush interval follows the loop's busy time | 31 | 62 | 127 | 855 |

The two changes were not measured alone. Both rows have the JVM's own inlining and trap limits, and huge pages.

The interval grows by up to 40% every 25 ms while the loop is over 60% busy. It is limited to 2 ms for each log with
requests, because one hot pipeline keeps the loop busy with large entries and gains nothing by waiting. The cost: a long
replay also counts as load, and then adds up to 60 ms to a server's other pipelines.

A fixed interval of 2 ms against the adaptive one, on two clusters of ten two-core machines with an eighth of `redwater`,
one run on each (commit `5135733`):

| Interval | p50, ms | p90, ms | p99, ms | Busiest machine |
| --- | --- | --- | --- | --- |
| Fixed | 17, 16 | 51, 59 | 111, 258 | 94%, 96% |
| Adaptive | 15, 12 | 34, 29 | 75, 89 | 87%, 90% |

## Cursor advances

Each log committed its cursors ten times a second, which by count was a fifth of all entries here. A cursor that has moved
less than 16 KiB now waits up to 500 ms. Its gain was not measured alone. A slow emitter repeats that much more after a
failover.

## JVM options

Commit `f7f3fce` on an idle 32-core machine, two runs side by side on 16 cores each. "Limits" are the trap limits of 0 and
the reduced inlining. The first row's CPUs waited 63 s for the host, the third's 23 s, and the others' under 5 s.

| Options | `single`: readings per CPU-second | Largest stall, ms | 210 pipelines: p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Limits | 425k, 431k | 23, 0 | 26, 25 | 49, 48 |
| Huge pages | 539k, 506k | 12, 19 | 19, 17 | 42, 31 |
| Limits, huge pages | 507k, 505k | 9, 10 | 23, 24 | 43, 45 |
| Reduced inlining, huge pages | 536k, 505k | 33, 48 | 20, 17 | 47, 30 |
| Limits, huge pages, ZGC (RSS 1.3 to 1.4 GiB) | 462k, 468k | 71, 10 | 26, 25 | 52, 52 |
| Limits, huge pages, compact headers, 384 MiB young, 4 collector threads | 517k, 526k | 35, 47 | 20, 21 | 36, 41 |

So the trap limits never caused the seconds of latency that one earlier run blamed on them. They were removed after this
table, and restored after the next one, from the two clusters of ten machines. All its rows have huge pages and reduced
inlining.

| Options | p99, ms | Change stall p90, ms | Largest stall, ms |
| --- | --- | --- | --- |
| Neither | 75, 89 | 69, 40 | 243, 134 |
| Trap limits | 99, 91 | 41, 42 | 194, 153 |
| Young generation of at least 224 MiB, 2 collector threads | 85, 84 | 50, 49 | 243, 385 |
| Both | 69, 62 | 46, 48 | 167, 167 |

On a busy machine G1 missed its pause goal, shrank eden to 8 MiB, and collected several times a second. A lower bound cut
the number of collections in `single` on eight cores from 327 to 578 to about 200. With a backlog on the heap, 224 MiB and
two threads gave pauses of up to 138 ms, so the default is 128 MiB with the JVM's own thread count. That exact setting was
not compared with the others. The serial collector was 4 to 21% cheaper than G1 on eight cores, but its full collections
would stop a server with large state.

## What remains

| Share of the event loop | Work |
| --- | --- |
| 29% | Tasks: decoding, evaluation, handing records to the emitter |
| 18% | Receiving and handling replication frames |
| 12% | Replaying entries on standbys |
| 12% | Merging, encoding and sending entries |

No method has more than 9% of the samples. Several loops per server would lower the median on a large machine and do nothing for a small
one.

## The cost of a small request

**Problem.** A request of 12 readings costs about 400 µs of processor time over all servers. It makes 7.4 system calls
(2.1 reads, 2.3 writes, 1.6 polls, 1 futex, 0.13 syncs) and 2.4 context switches. The kernel has a third of the samples, the
JIT compiler a tenth, and no Java method 2%.

**Method.** `redwater-local` with 3 data servers and 40 or 80 pipelines. The old and the new version ran at the same time on
8 cores of a machine with a load average of 60 to 150. Latencies there mean little, and the compiler was often starved.

Each change's own share of the data servers' samples without the compiler, from one pair with half of the sites and sinks on
HTTP:

| Change | Before | After |
| --- | --- | --- |
| HTTP responses on Jetty's selector thread, which also keeps the connection afterwards | 15.8% | 9.4% |
| A generated class for each record in `RecordCodec`, instead of reflection | 7.7% | 3.7% |
| One `ThreadMXBean`, instead of a look-up for each sample | 1.1% | 0.1% |
| Interned schemas | 1.1% | 0.2% |
| A standby replays small entries every 200 ms or 64 KiB (without its decoding) | 1.5% | 1.1% |
| A node's only input is passed on unchecked (share of the stateless tasks) | 1.9% | 1.8% |
| Failed: one hand-off to the sinks for each run of the lanes, and half as many threads on small machines (`663b675`) | 6.2% | 7.2% |

The last was removed, because most of an emitter thread's wake-ups remained. The pairs below still include it.

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| Native, 48,000 readings/s | Thousand readings per CPU-second | 27.4, 21.2, 20.1 | 25.3, 20.8, 19.2 |
| | Cores, without the compiler | 1.41, 2.07, 2.03 | 1.13, 2.10, 2.10 |
| | Median latency, ms | 69, 31, 27 | 52, 23, 21 |
| HTTP, 24,000 readings/s | Thousand readings per CPU-second | 11.9, 9.3 | 11.8, 8.6 |
| | Cores, without the compiler | 1.20, 1.59 | 1.18, 1.30 |
| | Median latency, ms | 477, 88 | 420, 105 |

So the total did not fall. The wrong guess was that it is a sum over requests. The flush and poll intervals follow latency and
utilization, so a faster loop flushes more often: the log writer took 20 to 27% more in the two native pairs whose compiler had
finished. A saturated server should gain the shares above, which was not measured. A large factor needs longer intervals, and so
latency.

Not built: counting a stateless node's records without a task (under 2%, most of it evaluation that its consumers share), and
reusing a batch that this server has just encoded (0.7%). `-XX:PerMethodTrapLimit=0` makes every capturing lambda allocate
through JNI, which is 4.7% here, but single runs with and without it both gave 31,000 readings per CPU-second.

**Idle pipelines.** With 3,500 pipelines and one reading a second, the three data servers' loops use 5% of a core together, and
all six processes 29%. At 100 readings a second they use 142% under the profiler, because every reading has its own syncs and
wake-ups.

**Requests that span partitions.** HTTP requests of 100 readings into 4 partitions, before their shares were stored with the
verdict (`0eb1e09`) and after that and the changes above: 19.7, 22.4, 16.1 against 19.0, 24.3, 15.6 thousand readings per
CPU-second, and medians of 75, 144, 30 against 63, 129, 27 ms. The log writer takes 11 to 21% more.

**Lagging readers.** The retained entries kept their decoded records and outputs, which the limit does not count. Beyond a twelfth
of the limit they now keep only their payloads. The gain was not measured alone.
