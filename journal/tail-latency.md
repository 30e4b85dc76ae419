# Attributing the tail

**Problem.** On `eighth`, the slowest half seconds of a run had latencies of 100 to 1,100 ms against a median of 15, with or without
a change. Temporary log lines had explained one run. Each further experiment needed the causes again.

## The mechanism

| Option | Outcome |
| --- | --- |
| Timestamps of each stage in sampled records | Not built. They would change the log and sink formats, and a sample misses most pauses. |
| Flight Recorder events | Not built. The benchmark would have to fetch and parse a recording from each machine. |
| Each stage records its own slow occurrences, and `bench` joins them by time and placement | Chosen (`DelayLog`, `SlowWindow`). It costs a clock read for each commit and sync, and three system calls every 10 ms. A run with it and one without gave 38.6 and 38.7 thousand readings per CPU-second. |

The join shows coincidence, not proof. It uses the placement at the end of the run, and the clocks agree within about 9 ms.

## What it showed

Ten two-core data servers, one run for each row. The causes are the longest delay of each of the run's 20 slowest windows,
leaving out `sink` and `commit` where a pause of the same server explains them.

| Cause | When | Largest latency, ms |
| --- | --- | --- |
| The shard was descheduled | At each server's first HTTPS request, when the measurement starts | 208 |
| The shard was descheduled, or computed for 40 to 67 ms | In the first three seconds of changes | 185 |
| The load generator sent late | At the same time, and during its collections | 91 |
| One slow sync | Any time | 103 |

A profile of the first changes had only 135 ms of class loading and linking on all ten shards together. The computation is
probably deoptimized code; that was not confirmed.

## What was tried

| Variant | p99, ms | Maximum, ms | Largest change stall, ms | Thousand readings per CPU-second |
| --- | --- | --- | --- | --- |
| No change, two runs | 39, 46 | 151, 208 | 91, 107 | 38.7, 38.6 |
| `MaxInlineLevel=15` | 43 | 154 | 119 | 37.2 |
| The JVM's own trap limits | 50 | 270 | 104 | 36.0 |
| Both | 39 | 158 | 85 | 37.7 |
| ZGC in the load processes, on three cores (with a profiler) | 142 | 1,081 | 171 | |
| The shard, log writer, supervisor and collector at nice -10 | 40 | 136 | 82 | 38.0 |
| Every other thread in `SCHED_IDLE` | 36 | 115 | 60 | 37.8 |
| The ahead-of-time cache, trained with TLS; the load's checker at nice 5 and its compiler at nice 10 | 37 | 134 | 76 | 37.3 |
| The same, with the server's other threads at nice 10 | 35 | 170 | 122 | 36.7 |

The profile showed 3.5% of the samples in a slow path that allocates lambdas, and the guess was that the compiler flags caused it.
Removing them gained nothing within a run of two minutes, because the compiler then works longer.

`SCHED_IDLE` was the only variant that removed `descheduled` from the slowest windows: the kernel treats such a thread's core as
free when it places a waking one. It is not used. A thread cannot leave that policy without privileges, and a saturated server would
then neither compile its hot code nor prepare the change that reverts the overload. The second to last row is in use. Part of its
gain is in the benchmark and not in the server.

## On 80 machines

`redwater` at `3add786b`. In the first run, all 20 slowest windows (190 to 428 ms) had a descheduled shard, for 140 to 320 ms, on ten
different servers. Seven also had 44 to 192 ms of computation, and three a slow sync. In that run the benchmark's first HTTPS request
to each server still fell into the measurement, so some of these pauses may be its own.

In the other two runs, all 20 windows had one cause: the same server, on a machine that lost a third of a core to its host, was saturated
from the ramp until about 70 s after the start. It held the second busiest pipeline, which fell 19 and 24 s behind. Balancing moved six
units away in the run whose log was read, but a server keeps its costliest one. `595df4b` stayed within 1.3 s on the same machines.
Whether starved compilers prolong this is not known, and it is not fixed.

Two measurements were wrong at first. With the coordinator, a source and a sink on one three-core machine, that sink delayed records by
up to 8.9 s; sinks now had machines of their own. And `bench` reported 88 and 72 thousand readings per CPU-second, twice the kernel's
figure. It warmed the servers' metrics one after the other, which outlasted the warm-up, so it counted all readings against half of the
processor time. The first guess, missed samples, was wrong.

## The remaining distance

A quarter of the server's samples are in the kernel's scheduler and interrupt returns, because each packet wakes the machine's
network tunnel. Socket writes take 8%, the log writer 15%, the compilers 13%, evaluation 5%, encoding 3% and decoding 2%. Two peers instead of four
had saved only 2 to 3%, so replicating to the second follower lazily, which would halve the frames again, was not built.
