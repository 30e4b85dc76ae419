# What the simulator generates and checks

## Problem

The simulator passed 100,000 seeds at `595df4b`, although that release gave two outputs one id, reordered keys, discarded state
silently and failed records because of their batch. The generator avoided those cases. A junction had one step, a window had
only a private emitter, no two emitters shared a sink, and no ingestor was replaced. Order was checked per emitter.

## Decisions

**Each seed enables a random subset of features** (`Feature`). A property fixes the set, which shows what finds a bug.

**Window outputs are checked first, and then treated as input.** Timing decides where some windows end, so a model cannot
predict them. Comparing only sums would hide ids, order and everything downstream. Instead each window has an emitter with a
private sink. Its outputs must be consecutive runs of the window's inputs, split only where a change or a timeout allows it. They
then enter the model as records of their revision. No stateful step reads a window here, because clients cannot see how its
outputs interleave with other records; `WindowSimulationTest` covers a window behind a window.

**Order between two emitters of one sink.** The first rule required order whenever one emitter's segment closed before the
other's opened. It failed 12 of 80 seeds after the fix, and in the two examined no key had moved. The rule now asks the model:
two outputs are compared unless one revision sends their records through both emitters. That is an exception to P8, which
[order per sink](order-per-sink.md) discusses. Three more cases are not compared: a backlog that a command redirects, a backlog that a change
redirects to a sink where another emitter is already delivering, and a renamed ingestor at an emitter that it did not take over.

**Operators stall sinks before they edit.** With stalls only as random faults, 40 seeds with replaced ingestors and 40 with window
consumers found nothing at `595df4b`. Stalls, small backlogs and a generated pair of branches on the two routes of a junction gave
the rates below.

**The shard is a second event loop,** with its own sessions, as in a server. Evaluations take the time that they charge. An
overload run makes the server 500 times slower, so little real work saturates it.

## Results at `595df4b`

The generators and checks of `fb63928`, without the two operations that the release lacks, on seeds 1 to 100:

| Features | Failed seeds | First | Symptom |
| --- | --- | --- | --- |
| `WINDOW_CONSUMERS` | 19 | 7 | Two windows' outputs share an id |
| `SHARED_SINKS,REPAIRS` | 15 | 14; 71 | 14 reorders; one shared id |
| `INGESTOR_REPLACEMENT,LATE_RETRIES` | 49 | 5; 3 | 47 retries are refused; 2 get a second id |
| `SHARED_SINKS` | 13 | 13 | A rerouted key is reordered |
| `INGESTOR_REPLACEMENT,SMALL_BACKLOGS` | 24 | 2 | State and windows see the successor first |
| `STATE_EDITS` | 51 | 3; 22 | 48 plans lack a discard; 3 runs have wrong outputs |
| `WIDE_FAN_OUT` (seeds 1 to 20) | 20 | 1; 4 | 12 runs lack outputs or have wrong ones; 8 never finish |
| `DEAD_SINKS` | 42 | 5 | A healthy sink waits for a dead one |
| `NODE_REPLACEMENT` | 0 | | |

## Faults found in the new code

| Fault | Rate | Fix |
| --- | --- | --- |
| A second `redirectBacklog` sent a backlog to a sink that already had later records. | 1 of 300 | A segment remembers where it was overtaken. |
| With `keepWindows`, the windows of a flow that ended were lost, reordered or split by another ingestor. | 8 of 240 | A flow that ends emits its windows. |
| An emitter that arrived at a sink with `redirectBacklog` did not wait for the emitter whose key it took. | 1 of 200 | A redirected segment does not count as having delivered there. |
| Idle windows were up to 26 s late. A sweep that moved to a worker skipped what its first attempt had visited, a busy lane dropped a heartbeat request, and a lagging partition moved the shared scan position. | `WindowSplitTest` | The position is rolled back, the request is kept, and heartbeats have their own position. |
| `redirectBacklog` ignored an emitter that the change also renamed, and moved removed emitters of the same id out of order. | 5 of 4,000 | It follows the node's identity. |
| Behind a diamond, idle windows overtook others, because they carried the suffix of an `explode` copy. | 13 of 100,000 | The merge ignores that suffix. |
| A partition emitted the idle window of another partition that had no lane at that moment. | 1 of 100,000 | The log must show that the other flow has ended. |

One failure is open (1 of 100,000). After a `backlog redirect` during a pause of the emitter's server, two tasks delivered the same
segment to the new sink from different positions, so it saw records out of order. The former sink had already received them. Dropping the
predecessor's buffered cursor advance when a task opens its cursor did not fix it.

With the simulator's 64 KiB write-ahead log, 3 of 150 overload runs refused the unrelated pipeline for up to 340 ms, because that
log's backpressure applies to the whole server. Overload runs use the default sizes, so they test the processor only.

## Not simulated

The module `ingest` and its admission, memory use, preemption of a running worker, heartbeats themselves,
sliding windows, `replay`, [some repairs](K34-simulator-gaps.md), and the restore of a whole cluster. A session is silent exactly while a fault
lasts, so a heartbeat that waits behind data cannot be planted here.
