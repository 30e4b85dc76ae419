# Replays in the simulator, and exact replays of `correctFor`

## Problem

Replays had only process tests without faults, and testers kept finding wrong results with `exact: true`. The billing job needed `--allow-partial`, and a later
live correction then overwrote right rows, because the live state lacked the replayed reads.

## Simulation

| Option | Outcome |
| --- | --- |
| Rewrite replays for the event loop | Not built: about 4,000 lines of blocking code. |
| Run the blocking code as coroutines in simulated time (`BlockingRuntime`, `SimulatedThreads`) | Chosen. Two runs of 100 seeds printed the same failures. |

`ReplayRun` compares each sink with the reference evaluator's outputs for a graph without the bad change. Of the first 100 seeds, 22 were refused billing jobs, and 8 had a wrong or missing output:

| Cause | Fix |
| --- | --- |
| The emitter had a backlog, so a wrong output arrived after its correction and replaced it | `OriginalOutputs` waits for the cursors on the path, upstream first |
| An installation delivered while the live junction still emitted from the wrong state | It installs first, and delivers in a second pass. That doubles its evaluation, which was not timed |
| A kept window of two ingestors was closed in the replay, but still open in the live graph, behind a wrong clock | The replay counts the live windows from before the revert, and reports `exact: false` |

The first fix waited only for the replay's own emitter. A tester then replaced the lagging emitter by a new one, and got 100 wrong ids of 100. It now waits for every emitter of the sink.

Found by reading: `DeliveredIntervals` ignored earlier installations, so a second replay of a `resample` looked up ids that were never delivered. It now repeats them.
A range that started before a `resetState` got no warm-up, so its totals started from zero.

## `correctFor`

| Option | Outcome |
| --- | --- |
| Install the rebuilt state with the live version numbers and ids | Not built. Those depend on idle timeouts, merge orders and earlier installations, and each is another case to model. |
| Send the range through the live `resample` again, as late reads | Not built. It needs no warm-up and repairs all consumers at once, but needs a way to append to one junction's input, and reaches back only `correctFor`. It would remove the main remaining limit, which is that the whole history must be retained. |
| Add the installation's revision times 10^9 to every version (`RaisedVersions`) | Chosen. It needs nothing from the live graph and no second evaluation. The cost is large numbers, and new ids. |

The installed versions are half a step above the replayed ones, so the two passes need not count alike. Delivering only each interval's last version was rejected: a filter
behind the step can drop that one and pass an earlier one.

## One rule

`ExactnessCheck` was a list of refused cases. Each step now has the history that determines it, each edge the history that the logs store, and the check compares the two.
It refuses the same graphs, except those that raised versions make exact.

## The range is a range of outputs

A tester found three more wrong results with `exact: true`. Each came from defining the range by its input records.

| Case | Cause | Fix |
| --- | --- | --- |
| A `sort` still held records of the range | Only windows were counted | Every junction that holds rows is counted, live and temporary. The temporary one is read on until it has none, where a time limit used to end it |
| `idleTimeout` emitted a window under the bad revision, and the partition had no record in the range | Delivery started at the first requested record | It starts at the range's first barrier, and an empty range is planned too |
| The bad change reset a `resample` with `correctFor` | The warm-up started at that reset | That reset is part of the range |

A fourth case is refused. If a change splits the second of two windows and not the first, a bad filter before the first decides which part gets a held row. The replay can then put it in the earlier part, and cannot retract the later one.

An idle key's window got a second id if the temporary state held it through an edit of `partitions`. Idle windows now leave before such an edit. Behind another `window` or `sort`, the parts of an idle window depend on when the live sweep ran. Refusing all such chains would also refuse those with steady keys, so `IdleKeyCheck` measures each key's gaps and reports only a replay that has one.

Releasing the temporary sort's records at once was rejected: the live sort would later replace them by the wrong ones. Omitting the windows whose idle timeout ended before the range was rejected too, because a paused junction emits them later.

## Wrong guesses

- A replay that never ended looked like a deadlock. Three disks had been full in turn, which evicts retained records as documented. The run now fills no disk.
- Missing windows looked like a loss in the replay. The live windows were waiting for a clock that a fault had set back. In about 1 of 300 seeds, a live window of two ingestors was still missing a minute after the run had aligned the clocks. In the one that was traced, it came after two minutes. The cause was not found, and the run now waits for five.

## 20 GB from the console

`console/test/deep-history.test.js`, once, on three replicas with a load average near 100: 52.8M readings, of which 50M under the bad filter. Both sinks ended with all of them, each under one id. The two replays took 83 s.

## Intervals that only the bad change produced (new4-3)

A change that added an hour to the time emitted intervals ahead of the true reads, some at version 2. The installed state lacked them, so their right rows started at version 1
and lost, after a replay that claimed to be exact.

| Option | Why not |
| --- | --- |
| Every first version after an installation is raised | A consumer that filters `version == 1`, which the manual offers, would lose every later row |
| Raise them up to the installation's time plus `maxClockSkew`, or up to each key's latest delivered interval | The same loss for a shorter time, a new field in two state formats, and no entry for a key that only the bad change let in |
| Refuse the replay | A meter whose last read was wrong would block the repair of all others |

The replay now also evaluates the delivered logic (`StaleIntervals`), and is not exact while such an interval exists. A second replay repairs it. That is the rule for open windows,
and it is a report, not a repair: the repair would be a retraction, which no sink has. The cost of the third evaluation is not measured.
