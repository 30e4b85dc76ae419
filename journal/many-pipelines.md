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
