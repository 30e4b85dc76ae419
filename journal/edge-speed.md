# The cost of ingest and delivery

## Clean comparisons

Three alternating runs of each version on an idle virtual machine with 32 AMD EPYC cores, without changes. The checker passed
in each. The runs are short, so compilation is part of the CPU time. The versions differ by the next three sections, and by a
change to keyed state.

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| `redwater-local`, 8 s after 12 s | Median latency, ms | 29.1, 24.3, 18.6 | 14.1, 6.7, 7.9 |
| | p99, ms | 61, 56, 47 | 48, 44, 42 |
| | Readings per CPU-second | 30.7k, 32.5k, 33.5k | 31.9k, 32.0k, 31.9k |
| HTTP, 10,000 requests/s of 5 readings, 6 s after 10 s | Readings per CPU-second | 4.9k, 5.2k, 5.2k | 8.2k, 10.1k, 9.1k |
| | Median latency, ms | 5.3, 4.4, 4.1 | 3.3, 2.6, 2.9 |
| | Largest RSS, MiB | 782, 765, 862 | 550, 546, 513 |

The second is `bench single` with `load.rate=50000`, `load.sites=2000`, `load.sendInterval=200ms`, `load.httpShare=1` and
`sinks.httpShare=1`. The first has no HTTP source, so its gain is that of adaptive coalescing.

Other figures below are single runs of 5 s on a shared machine with a load average of 25 to 70, from a separate HTTP generator
that sends producer ids and asks for receipts through all three servers. They count the data servers' CPU, and vary by 30% or more
between runs. Shares of a profile are steadier.

## HTTP without the servlet layer

With 2,000 connections and small requests, the request threads took 47% of the data servers' CPU, and only 9 points of that were
in Penstock's handler. The call now runs on Jetty's selector threads and the event loop, and one thread wrote the responses
([since removed](many-pipelines.md#the-cost-of-a-small-request)).
Those threads take 30% of a total that fell from 615 to 398 µs per request. Jetty's header cache is off: it belongs to each
connection, and its lookup was the hottest Java frame. 9,000 connections with one request a second each ran without an error.

Receipts cost more than decoding (9.2% against 6.8%), because each id was formatted as a string. They are now copied from
constant parts.

Not built: a Netty server for this call. It would save a hand-off and the `epoll_ctl` calls of each request, but the rest of the
API shares the port and would need a proxy.

## Adaptive coalescing

The listener, the forwarder and the sinks waited for fixed intervals of up to 4, 2 and 20 ms. Each interval is now zero until its
thread's utilization exceeds a target, and grows from there to the same maximum. The three were not measured separately.

## Other spellings

One escape in a string sent the whole record to Jackson and to the regular expressions for timestamps. Python's `json.dumps` escapes
every non-ASCII character. On such records, with 17-digit doubles, decoding took 72% of the CPU. All HTTP threads together now take
21%, and readings per CPU-second rose from 74k and 63k to 272k and 202k. Fractional epochs, a space before the time, ignored fields and quoted
CSV cells also stay on the fast path; those were not measured. Local times without an offset still leave it.

## The HTTP sink

| Sink | Before | After |
| --- | --- | --- |
| Answers after 200 ms, offered 300k readings/s | 169k/s on 8 connections, median 3.4 s and growing | 298k/s on 32, median 107 ms |
| Answers at once, saturated | 0.82M and 0.88M/s on one connection | 2.1M/s on 8, in a run with less load on the machine |

The sink goes beyond 8 connections only if those did not make it slower. A saturated server still accepts faster than one emitter
delivers (3.0M against 2.1M readings/s), and the rest becomes backlog.

## What remains in `single`

No change here makes `single` cheaper. In a profile of its data servers the listener has 14% of the CPU (decoding 7.7, reads and
frame copies 2.6) and the emitter 17% (encoding 10.7, the socket write 3.3). If both cost nothing, `single` would be 1.45 times
as fast, which is still short of 1.3M readings per CPU-second. Reusing frame buffers and encoding into direct memory could save about
1% each, and were not built.
