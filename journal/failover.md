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

## Thousands of sites with TLS

**Problem.** On 80 two-core machines the slowest flow stalled 2 to 4 s after a kill or SIGTERM. A local cluster hid this,
because it has no TLS for clients. Ten such machines with an eighth of `redwater` reproduce it. Each run pauses, kills and
terminates one server, 20 s apart. The figures are raw maxima in ms, one for each run; the quiet p90 of that maximum is 130 ms
or more. Runs with the same letter shared their machines.

| Version | Pause | Kill | SIGTERM | 5 to 19 s after any of them |
| --- | --- | --- | --- | --- |
| `0eb1e09` (B, C) | 3,254, 2,050 | 2,003, 1,309 | 4,519, 3,577 | 2,001, 1,340 |
| Standby connection (A) | 1,475 | 998 | 947 | 689 |
| And prepared replicas, divided partitions, spread returns (B) | 1,349 | 676 | 583 | 250 |
| And the compiler's priority (B) | 1,347 | 611 | 482 | 215 |
| And live priority for new lanes (C) | 1,376 | 590 | 630 | 276 |
| `d3dd98c`, with unrelated changes (D) | 1,567 | 747 | 625 | 973 |

The goals of 300 and 100 ms are still missed. Temporary log lines gave the causes:

- **Two handshakes for each site,** one to ask for the layout and one with the new primary. They also queue in the load
  generator, which has over a thousand sites on two threads. Keys were already P-256 and the provider BoringSSL, so the
  handshakes were moved instead of made cheaper: a producer keeps a connection to a replica, which forwards. By itself, on one
  machine with TLS, that took a kill from 1,241 to 196 ms and SIGTERM from 713 to 312. It doubles the connections; the largest
  RSS was 513 to 589 MiB against 518 and 522. An arbitrary server as the standby would have needed no new field in the layout,
  but every server would then open a session with the new primary.
- **The return of primaries** was a second failover, to a process with no compiled code. In these runs it overlapped the SIGTERM,
  whose slowest pipelines were those that were returning. Returns are now spread over 20 s, so some fall after the last
  column's period, and the servers follow a move without a retry by the source.
- **Stateful pipelines waited 250 to 500 ms for CEL.** Their expressions were in no cache of the successor. A primary now sends its
  junctions to its replicas, and the wait is 5 to 20 ms. Putting them in the replicas' slices was rejected: it adds to
  the leader's messages, and compiles during the change.
- **One successor took every partition,** because idle tasks counted as much as partitions.
- **The optimizing compiler** took a third to a half of a core on a successor. With nice 10 instead of 0, one pair of runs with 340
  changes had a p99 of 47 against 84 ms and a largest stall of 120 against 158, but only the first had moves by load. Four pairs of cold
  starts on 8 saturated cores showed no difference beyond their noise. The evidence is weak, and a saturated server compiles for longer.
- **A new lane replays** up to 500 ms of entries, and as a backlog it got 0.5 ms of each loop iteration. Its gain is not
  distinguishable in the table; the terminated server's own stateful pipelines went from 482 to 245 ms.

What remains: logs serve 80 to 270 ms after the decision, since each round trip passes saturated event loops, and the replay
takes up to 350 ms more. A planned hand-over could start the successor's tasks first. That is not built.

## Stalled sinks

The same machines, at 340,000 readings/s because the usual rate refused no source, with every sink stalled for 30 s. One run each:

| Version | Reports of a retrying source | Largest RSS, MiB | Largest latency, s |
| --- | --- | --- | --- |
| `0eb1e09` | 10 | 1,299 | 64 |
| The changes above, and the minimum window for a sink that is silent for 1 s | 0 | 1,203 | 58 |
| `d3dd98c`, which also frees the decoded records of retained entries | 0 | 969 | 53 |

The first run's retries coincide with moves by load, which reconnected sources. The guess that the sinks' windows filled the heap
was mostly wrong. In the last run one cold server was declared silent in the second second of the warm-up, and its sources retried.

## `bench faults`

It faults one server at a time, so all of it is within the fault model. Two runs on 8 shared cores kept P7 and P9, and exceeded P11:

| Stall | Cause | Outcome |
| --- | --- | --- |
| 2.3 to 2.8 s | An HTTP source waited 2 s for a paused entry point, even a control server. | The first timeout is 1 s, and the stall 1.1 s. |
| 12 and 16 s | An emitter was moved away from a stalled sink. | Unchanged: a [documented limit](../docs/limits.md), on which the order after `backlog redirect` depends. |
| 250 to 580 ms | The first changes, on cold and saturated servers. | Unchanged. |
