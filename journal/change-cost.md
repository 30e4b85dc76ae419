# The cost of a change

**Problem.** On `single` the largest change stall was 14 to 36 ms (goal: about 8), the three control servers used 0.3 cores at
one change a second, and a change took 92 to 138 ms on small machines (goal: 50).

**Method.** `bin/penstock bench single` with six changes a second, 200 or 240 in a run, on an idle 32-core virtual machine.
Temporary log lines recorded each slow loop task, sync, gate and late send, beside the JVMs' safepoints, class loads and
deoptimizations. A script listed the events that overlapped each of the slowest deliveries. Every row is one run. "Shared"
marks a machine with a load average of 40 to 90, where only processor time means much.

## Stall

| Version | Stall p99, maximum, ms | Raw maximum, ms | To `active`, median, ms | Control servers, % of a core |
| --- | --- | --- | --- | --- |
| Before | 19, 19 | 36 | 27.8 | 58 |
| Before, with ZGC (RSS 1,321 MiB) | 22, 22 | 43 | 31.3 | 60 |
| C1 on control servers, and `MaxTenuringThreshold=1` | 24, 24 | 39 | 23.9 | 27 |
| C1 on control servers, and the cache with profiles on every server | 10, 16 | 31 | 19.1 | 21 |
| Everything below, with 23 collector threads | 47, 47 | 68 | 19.8 | 19 |
| The same; from here on the load's heaps are pre-touched | 8, 8 | 26 | 21.2 | 20 |
| 2 collector threads | 17, 17 | 32 | 20.3 | 18 |
| 4 collector threads, pre-touched servers | 11, 11 | 25 | 20.4 | 18 |
| Pre-touched servers, trap limits of 0 in the load | 21, 21 | 37 | 19.3 | 17 |
| Six kinds of change, before, with C1 | 43, 43 | 58 | 25.4 | 38 |
| Six kinds, with the cache and `MaxTenuringThreshold=1` | 26, 39 | 39 | 21.4 | 32 |
| Six kinds, with 4 threads, pre-touching and the trap limits | 35, 35 | 50 | 21.1 | 19 |

The goal is missed, and these runs show no gain in the maximum. The median gate is closed for 1.4 ms. The causes of the
slowest deliveries:

| Cause | Delay, ms | Outcome |
| --- | --- | --- |
| The load generator sends late, mostly during its own ZGC cycles | 10 to 48 | The worst delivery of 6 of the 12 runs. With a pre-touched 2 GiB heap it was 4 to 10 ms in three runs, but 23 and 34 in the two with trap limits. Inconclusive, so unchanged. |
| Changes 21, 64 and 128, when code that runs 6, 2 or 1 times a change reaches 128 calls | 8 to 22 | The JDK generated a class for each method handle of `RecordCodec`. The generated codec has none. Gates of 4 to 14 ms remain at the same changes, probably because the interpreter calls the compilation policy every 128 calls. A smaller `Tier0InvokeNotifyFreqLog` showed no gain below. |
| A young collection, often waiting for one descheduled thread | 10 to 19 | Servers now use at most 4 collector threads. The median pause fell from 3.4 to 3.9 ms to 2.5 and 3.1, and its processor time by half. The maximum is still 11 ms. Two threads gave 6.5 ms, but were not measured with many pipelines. |
| All three servers sync slowly, on their one disk | 12 to 25 | Not caused by changes. |
| A new consumer's connection deoptimizes the benchmark's sink | up to 45 | Unchanged. A new flow also has no quiet window, so its whole latency counts as a stall. |

The first change also deoptimized `LogState.apply` and `Lane`, because it used classes that were loaded but not initialized.
A data server now initializes them at start-up, and those two deoptimizations are gone.

No gain: `MaxTenuringThreshold=1`; pre-touching the servers' heaps (70 MiB more RSS); a full collection at the end of start-up,
which removed only one of the two long first pauses and took 0.6 s (shared).

## Submission to active

A change takes seven sequential round trips and three syncs: client to server, server to leader, preparation, its replicated
probe, the consensus commit, slice and report, and the replicated barrier. No timer is on the path. At 3 ms a round trip that is
about 25 ms, so most of the time on small machines is cold code and queues. No round trip was removed: the probe runs beside the
compilation, and it keeps a change from closing gates that a failed partition cannot reopen. Small machines were not measured
again.

| Median in the leader, ms | Plan | Prepare | Commit | Activate |
| --- | --- | --- | --- | --- |
| Before | 1.7 | 6.1 | 6.4 | 5.3 |
| After | 1.0 | 4.4 | 3.8 | 4.4 |

**A later trace** of 40 filter edits on `single`, at 300,000 readings/s on 8 shared cores, found no timer or cycle on the path either. These are differences of medians, in one run.

| Step | ms |
| --- | --- |
| The benchmark's HTTP client and the server's HTTP stack, both ways | 4.6 |
| Parse, forward, plan | 1.9 |
| Prepare, of which compiling the expression takes 2.8 | 6.0 |
| Decide and encode 0.6, Raft 3.8, apply and render 0.6 | 5.0 |
| Slice 0.9, barrier's commit 1.4, report 0.5 | 2.8 |
| Answer | 0.9 |

**Wrong guess: compiling rarely used code earlier.** The options were `Tier0InvokeNotifyFreqLog=2`, `Tier3InvocationThreshold=12` and `Tier3MinInvocationThreshold=8`. One traced pair went from 21.1 to 18.5 ms, but three
alternating pairs show no gain, so they were not adopted. Those ran `eighth` with three data servers, 13 pipelines, 30,000 readings/s and 60 changes, on 8 shared cores.

| | Default | Earlier compilation |
| --- | --- | --- |
| Submission to active, median, ms | 18.3, 12.4, 15.8 | 15.9, 15.4, 19.5 |
| Change stall, maximum, ms | 85, 8, 10 | 30, 15, 12 |
| Thousand readings per CPU-second | 14.0, 15.0, 13.8 | 14.3, 14.5, 14.8 |

The next design to try is to compile during a dry run, which usually precedes the change, and so remove the longest step of the preparation.

**Ahead-of-time cache.** The build runs `workloads/training.yaml` against six servers in one JVM, which adds 14 s on 32 cores and
takes 37 s on two. A data server then loads 600 classes outside the cache instead of 9,000, and starts in 6.8 instead of 10.8
CPU-seconds. The median of a cluster's first 30 changes was 43 ms without the cache, 40 with it, and 31 when the training had
low compilation thresholds and every server replayed its profiles (shared, side by side).

Only control servers replay the profiles. On data servers they delayed C2, which then used 22% of a core instead of 10% after the
warm-up, and profiles from a C1-only training nearly disabled C2. On a busy machine the JVM drops most replayed compilations as
stale. A longer `TieredCompileTaskTimeout` kept them, for twice the compilations at start-up, and was rejected.

**Scans.** With 3,500 pipelines on three servers, each slice update searched every ingestor's definition for a source. Without
that scan the data servers' loops use 36% of a core instead of 52% at 20 changes a second (shared). A scan of each server's
assignments, 8% of the control loops' samples, is gone too, with no gain above the noise. `Activation` still visits every local
partition, which was 8% of the samples at 1,170 partitions a server.

## Control servers

All three together, in percent of a core (shared, side by side):

| Compilers | `single`, one change a second | 3,500 pipelines, 20 changes a second |
| --- | --- | --- |
| C1 and C2 | 24.2 | 86, of which 25 is compilation |
| C1 | 16.6 | |
| **C1, thresholds divided by 10** | 12.8 | 68 |

The median change at 3,500 pipelines took 27 ms with C1 and 26 with C2. The cost: after ten changes of 1,000 operations, another
takes 1.3 s instead of 0.6 s. A leader with 1,000 servers was not measured.

Admission polled 20 times a second, which cost 0.7% of a core. Ratis listed the snapshot directory on every append, about 0.3%.
The rest is flat: heartbeats, 50 ms timers and Ratis's threads, all of which set the failover time or belong to the library.

## CEL

Processor time to compile a junction with two new expressions; the median of 30 after the server's warm-up (shared).

| Milliseconds | Warm-up with 5 distinct expressions | With 300 | With 1,000 |
| --- | --- | --- | --- |
| Before | 7.2 | 4.8 | 3.0 |
| Cached checkers with only the functions in use | 6.7 | 3.2 | 2.0 |
| The same with cel-java's Pratt parser | 5.0 | **2.1** | 1.4 |

The old warm-up hit the expression cache, so the compiler itself stayed interpreted. 300 expressions add about 0.4 CPU-seconds to
start-up. On 200,000 random token sequences, 13,773 of them valid, the two parsers differed once: only the old one accepts `{,}`.
