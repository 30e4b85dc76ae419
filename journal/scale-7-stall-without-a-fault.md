# scale-7: a stall of seconds without a fault (open)

An independent test of failures under load could not reach its fault, because the latency was 1.6 to 2.4 s before it.

It repeats with 40 pipelines on three one-core servers, whose load rises to 1M readings/s within 45 s. The shard has no long task: the recorded computations took
at most 64 ms. The server is short of processor time for some seconds, and its busiest pipeline [bears the whole deficit](K15-overload-after-a-pause.md). That happens twice.

1. **While the code is cold.** The optimizing compiler needs about 20 CPU-seconds. It has the nice value 10, so it gets 8% of the core beside a shard that is saturated because its code is not optimized.
   One server stayed so for 50 s. Relief starts only after an overload of 30 s.
2. **When the write-ahead log first reaches its 1 GiB.** From then on, compressing retained entries takes 6 to 11% of the core, in bursts, and its new code is compiled at the same time.
   In every run the latency rose with the first spill files. 0.3.0 retains nothing. Only 4 optimized methods were discarded around that time, so deoptimization is not the cause.

## Failed attempt: other thread priorities

The largest latency in ms, one value for each run, on cores whose host was contended:

| Nice value of the compiler | Of the log's maintenance | While the load rises from 0.5M | From the first spill file |
| --- | --- | --- | --- |
| 10, the default | 0, the default | 7,025; 1,251 | 4,291; 2,934 |
| 5 | 0 | 272; 275 | 1,102; 1,127 |
| 5 | 5 | 302; 1,252; 945 | 426; 4,175; 6,531 with the compiler's log on |
| 0 | 5 | 2,379 | 2,703 |

At 1.3M readings/s, the largest latency before any fault was 8.2 s with the defaults, and 20.2 s with 5 and 5. With the compiler at 0 it was 4.6 s, after 9.9 s in the first seconds of load.
A higher priority ends the compilation sooner, but takes that time from a shard that has none to spare. No setting removed the stall, so none was adopted.
A nice value of 5 for the compiler alone is the one to measure on idle machines.

Compressing retained entries on one replica instead of three is the next thing to try for the second cause.
