# The control plane with 1,000 servers

## Problem

`thousand` collapsed on 900 one-core servers: the leader took most servers for silent, and elections never settled. On 300
servers the same happened while the graph was deleted. The logs of those runs show two patterns. Each control server ended
500 to 900 sessions every 10 s. And data servers ended 78,000 sessions with each other; one of 300 had had 206 peers.

`ControlLoadBenchmark` reproduces the first on one machine: three real control processes, each on one CPU, and 1,000 data
servers with a real agent and mesh and a stub data plane. It does not reproduce the second, having no engine or ingest.

```sh
bin/maven -q -pl testing -am test-compile && bin/penstock --help >/dev/null
java @cli/src/main/resources/common.options -cp "testing/target/test-classes:cli/target/classes:$(cat cli/target/classpath)" \
  dev.penstock.testing.scale.ControlLoadBenchmark faults 1000 3500 FIRST_CPU
```

## Causes

No single task was too slow. Each row is a loop in which a slow leader created more work. The rows come from logs, profiles
and reading; they were fixed together, so none has a gain of its own.

| Loop | Change |
| --- | --- |
| Five heartbeats a second each way with every control server, and a stall of 700 ms ended all sessions | The interval and timeout grow with the cluster. Ring neighbors detect silence, and the leader probes the suspect. |
| A handshake was abandoned after 0.7 or 2 s, and the new one joined the end of the queue | An accepted connection waits 20 s. Sessions with all control servers stay open. |
| Each new session received the whole directory, about 100 MB per election in all | The hello carries a digest. |
| A new leader's first flush blocked the loop beyond the election timeout | Flushes yield, and Raft tolerates a stall of up to 2.4 s more. |
| A burst of leadership confirmations overflowed a follower's queue, which dropped calls silently for a 5 s timeout | Callers share a round, and overflow is refused. With this and a longer call timeout, the slowest change after a pause fell from 8.6 to 4.4 s. |
| Any number of silent servers below half failed over at once | Beyond 2% outside one zone, the evidence must last 5 s. |
| A route lookup that took 300 ms was sent to every data server | Only without any control server, and to 40 a second. One batch of lookups is in flight per server. |

Not built: Raft on its own thread and port, which needs a second listener and does not help on one core.

## On one machine

The machine was shared, at a load average of 23 to 59, so the control servers' CPUs were not theirs alone. "Before" is one
run of `d80e408`. "After" is two runs, of `e5c0120` and `2a23fcd`. Changes arrive at 20 a second.

| | Before | After |
| --- | --- | --- |
| 1,000 servers join | 21.9 s, 758 sessions ended | 8.3 and 11.8 s, none |
| Creating 3,500 pipelines | 17 of 18 changes failed, 34 elections | 14 and 22 s, no new election |
| Idle, cores per control server | 0.15 to 0.32 | 0.04 to 0.06 |
| Steady: leader's cores; median to active | not reached | 0.35 and 0.43; 14 and 23 ms |
| Leader paused 1 s: slowest change | all failed, 9 more elections | 4.4 and 5.2 s, one election |
| 10 silent servers, until all are down | not reached | 1.0 and 0.9 s |
| Leader killed: slowest change; median of the next 15 s | not reached | 5.5 and 4.8 s; 1,899 and 218 ms |
| Deleting the graph with one control server down | not reached | 13 and 17 s, no election |

A new leader spends about 1.1 CPU-seconds on its loop, mostly indexing and sending slices with cold code, while the compiler
takes 39% of the process. So P7's 5 s is marginal after an election at this size.

## On 1,000 machines

Commit `eadba77`; the second run also had the client fix `c4600c8`. One-core data servers, 3 two-core control servers,
36 sources and 24 sinks on two-core machines, and a coordinator. The machines' speeds vary by up to a factor of two. Every
process was cold. Both runs had 3,500 pipelines, 500,000 readings/s and 20,000 sites. The second:

```sh
bin/penstock bench thousand --set warmup=35s --set duration=75s --set changes.count=1400 --set changes.at=5s \
  --set 'faults=[{at: 28s, duration: 22s, action: external}, {at: 53s, duration: 17s, action: external}]'
```

| | First run, 936 data servers, 120 s | Second run, 926 data servers, 75 s |
| --- | --- | --- |
| Faults under load | Leader killed; 10 machines of one zone destroyed at once | Leader killed; one machine destroyed. Ten were intended, but each took 20 s. |
| Elections under load | One, 1.2 s after the kill | One, 0.5 s after the kill |
| The 10 machines | All down within 0.32 s of each other | |
| Checker | **No verdict:** a source ran out of file descriptors | No violation of P1 to P6, P8 or P10 in 50.6M readings and 1,400 changes. P7, P9 and P11 are missed. |
| Submission to active, medians of 10 s periods | 971 ms falling to 74 to 128; 3.6 s after the kill, recovered 40 s later | 817 ms falling to 91; 8 to 14 s after the kill |
| Latency p50, p90, p99 | | 17 ms, 1.2 s, 67 s |
| Change stall p99, maximum | | 455 ms, 1.35 s |
| Leader's process, in its first minute of changes | 0.80 cores (0.14 compiler), 768 MiB | 1.02 cores (0.33 compiler), 730 MiB |
| Machines' CPU from outside: median, busiest | 52%, 100% | 60%, 100% |
| Machines' memory from outside: median, highest | 15%, 47% | 15%, 36% |

The goal of half a core is missed. The leader's process also served the benchmark's HTTP calls, with a dry run per change.
The latency tail belongs to the servers of the busiest pipelines. They were saturated, mostly by packets (26,000 a second
on one), and 17 servers were declared silent at least once in the second run. That stayed local.

The runs showed three more defects. **Their fixes, in `d27d1e3` and `c4600c8`, have not run on many machines.**

- **Deleting the graph still collapsed the cluster,** after the second run's history was written. One change had about 1,000
  ingestors in scope. By the code, every primary then sent to every other after 50 ms and again each 250 ms, and the leader
  sent every barrier to every server. Peers now use a tree. Above 50,000 barrier copies each server gets only its own, and
  only the leader activates, which gives up activation without a control majority for such a change. The benchmark above
  activates a change over 1,000 pipelines in 2.1 s. The cluster simulation passed 60 seeds with a chain forced as the tree,
  and 60 with every change partial.
- **Commits were serial,** one per consensus round, which barely exceeded 20 a second there, so the backlog from an election
  hardly drained. They are now pipelined: that is the difference between 1,899 and 218 ms above, in single runs.
- **A stalled producer kept a connection to each server that it had asked for the layout.** This is the likely cause of the
  exhausted descriptors. It now closes old ones, and the second run had no such failure. No test covers it.

## History

The history was in memory and in every snapshot. It now holds 10,000 changes, and old graphs are derived backwards from the
current one, so no base graph is stored. Older ids stay as 64-bit fingerprints. A Bloom filter would never forget an id, but
would refuse more and more new ones; bounded memory forces one of the two.

`ControlLoadBenchmark soak 100 350`, four changes in flight, one run at `eadba77` on the shared machine:

| Revision | 20,000 | 50,000 | 100,000 | 140,000 |
| --- | --- | --- | --- | --- |
| Leader's live heap, MB | 70.9 | 73.5 | 71.0 | 70.9 |
| Snapshot, MB | 5.9 | 6.2 | 6.7 | 7.1 |
| Leader's CPU per change, ms | 6.1 | 6.3 | 6.5 | 5.3 |
| Median to active, ms | 27 | 29 | 33 | 32 |

The snapshot grows by 10 bytes a revision until a million ids are held, about 10 MB more, and is constant from then on.

## Placement by load

A server reports the busier of its event loop and its machine, and only when that moves by 10 points or crosses 90%. The
loop alone would miss a small machine that its network saturates. Moves go only to replicas, so nothing is copied. The leader
knows no traffic per log, so it may move several idle logs before the busy one.

Four moves on ten two-core machines, as the busy share in the 10 s before and 12 to 22 s after. All came while the compiler was
finishing, so the other machines are the control. The effect on latency is not measured.

| Source | Target | Median of the others |
| --- | --- | --- |
| 93%, 71% | 52%, 57% | 74%, 64% |
| 90%, 81% | 53%, 63% | 78%, 68% |
| 93%, 73% | 57%, 64% | 71%, 73% |
| 96%, 77% | 43%, 45% | 75%, 67% |

Three of four relieved their source, and a move [no longer interrupts sources](failover.md#stalled-sinks), so it stays. A
restarted server looked idle before its primaries had returned, so a target must now have had no fault for 90 s. A log that is
away from its preferred server does not move. In one run a server stayed at 96% for a minute and moved nothing.

## Elections, measured again

`ControlLoadBenchmark faults 1000 3500` on a shared machine, each control server on one CPU:

| | The control plane of `0eb1e09`, two runs | `d3dd98c`, three runs |
| --- | --- | --- |
| Leader killed: slowest change, s | 4.6, 3.0 | 3.5, 2.5, 2.4 |
| Leader paused 1 s: slowest change, s | 4.3, 3.7 | 4.0, 4.0, 4.2 |
| Leader's cores at 20 changes a second | 0.33, 0.32 | 0.33, 0.24, 0.34 |

The 8 to 14 s of the serial commits do not recur. The benchmark has no HTTP calls or dry runs, so it understates the leader's
load. While 1,000 cold stubs on five cores joined and the graph was created, 0 to 99 of them were wrongly declared down. That is
not explained.

## Submission to active, and large graphs

No timer accounts for the 51 ms of `single`, whose 30 changes all run on cold code. On an idle pipeline of a local cluster,
at a load average of 45, medians in ms:

| Changes | HTTP in | Plan and prepare | Commit and barrier | HTTP out | Total |
| --- | --- | --- | --- | --- | --- |
| The first 30 | 4.5 | 20.0 | 28.3 | 5.2 | 58.9 |
| 30 after 530 | 2.4 | 10.3 | 13.3 | 2.2 | 28.8 |

The path is unchanged. The commands, on that cluster, one run each, in seconds with the JVM's start:

| Pipelines of 4 nodes | `plan`, new | `apply`, new | `plan`, one edit | `apply`, one edit | `status` | `export` |
| --- | --- | --- | --- | --- | --- | --- |
| 350 | 2.9 | 6.3 | 2.3 | 1.9 | 2.2 | 1.3 |
| 3,500 | 6.3 | 23.4 | 3.7 | 3.2 | 3.8 | 2.5 |

None grows faster than the graph, and none was tuned.
