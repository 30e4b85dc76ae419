# Where the time of a failover goes

**Problem.** On 80 machines a paused server stalled its flows for 1,946 ms (goal 1,500) and a killed one for 335 ms (goal 300).

## Timers

`FailoverTimeTest` measures from the fault to the first redelivery, in simulated time with a round trip of 2 ms. The ranges
are over 8 seeds. The simulator's heartbeat timeout is 600 to 700 ms.

| Milliseconds | Before | After |
| --- | --- | --- |
| Killed, 9 or 45 servers | 21 to 42 | 21 to 42 |
| Paused, 9 servers | 821 to 947 | 814 to 880 |
| Paused, 45 servers | 928 to 972 | 813 to 851 |

- A peer that has missed its heartbeats is reported at once, not after another ping of 100 ms.
- The leader checks when an answer is due, not at its next tick of 50 ms.

Three more waits were shortened, and their effect was not measured:

- A stalled producer asked for the layout every 200 ms from the first second on, which is when a failover ends. It now
  asks every 100 ms for two seconds.
- An HTTP request followed a new route only every 250 ms. After an interruption it now uses its backoff, about 60 ms.
- Consumers polled a recovering primary with a backoff of up to 40 ms, and repeated all their requests each time. The
  primary now tells them when it serves.

## Processor time

Milliseconds after a kill, from temporary log lines: one run of `redwater-local` at 20,000 readings/s, on 18 cores with a
load average of 77. The dead server was the primary of 71 logs.

| Socket closed | Reassignment applied | Slices applied | Logs sealed | Logs serving | Slowest record delivered |
| --- | --- | --- | --- | --- | --- |
| 150 | 196 | 266 | 321 | 359 | about 600 |

Linux closes the sockets of a killed process only after it has freed its memory. From `SIGKILL` to the end of the stream,
for a process that only touches its pages, as the median of five runs on the same machine:

| Resident memory | 4 KiB pages | Transparent huge pages |
| --- | --- | --- |
| 600 MiB | 122 ms | 7 ms |
| 1,300 MiB | 288 ms | 11 ms |

So the goal for a killed server needs huge pages. The rest is work on the two successors, which also take over all of the
dead server's load.
