# Changing the partition count

## Problem

`partitions` could not change, a stateful junction had one log, and other nodes kept the instances of their creation. One server limited
every stateful pipeline. Commit 433bfb6 had a first version, which was withdrawn.

## The ingestor

A new count gives the ingestor a new node key, as a replacement does. Order, HTTP receipts and source offsets already passed to a replacement.

433bfb6 gave out the key while it resolved nodes, so each later analysis had to recognize a parent. The planner now decides splits, discards,
key moves and suffixes on the graph with the old keys, and re-keys last (`Repartitioning`). I first remapped only the ingestor keys of stored
suffixes. They also name inputs by key, so diamonds lost their suffixes, and 3 of 30 `cluster` seeds failed.

A node without a log has a task for each partition of its widest unretired flow. Task i then always runs partition i, so no lane moves and no
other ingestor's flow restarts.

## Receipts

| Option | Outcome |
| --- | --- |
| Keep native receipts in the parents (433bfb6) | Needs a table of parents, routes to them, a retention time, and a client that reasons about that time. |
| Move them with the HTTP receipts, under the parent's partition id | Chosen. Any server answers a request to a closed partition with one lookup, and the parents are deleted when they are read. |
| Fetch receipts on demand after the barrier | Not built. Each new producer would cost a lookup in every parent, and the parents would outlive the activation. |
| Prefetch while the leader withholds the barriers, then copy what has changed | Chosen. The same wait hides the creation of the new logs. |

The client of 0.3.0 cannot continue. It derives ids from the partition that it addressed, and takes one range of ids for a whole request. A server
that divided its requests would give it receipts whose ids no sink sees.

## The state

| Option | Outcome |
| --- | --- |
| Copy at the gate | The pause grows with the state. |
| Copy during the preparation | Activation would take as long as the copy, and updates in between need a second mechanism. |
| Start the children empty, and fetch keys on demand from the finished parents while a scan copies the rest | Chosen, as in 433bfb6. |

A parent's state is final once its last barrier has committed, and a child adds only entries that it lacks. So the copy stores no progress, and
a new primary starts it again. These parts differ from 433bfb6:

- Each child scanned its parents alone, so 16 children read one store 16 times. One scan now divides each page among all children.
- Every key of every batch was looked up. Keys that the child has, or whose parent it has scanned, now need no round trip.
- Lookups name a table and its own keys, so `deduplicate` is partitioned too. Its entries are assigned by the key's field inside them.
- A junction with several ingestors is partitioned by the greatest common divisor.

A new key prevents a reprocessing of the backlog. So a junction gains logs only when an input's partitions change, and a revert of the edit that merged them keeps one.

## The stall

The goal is 100 ms, and [the first measurement](../docs/performance.md#repartitioning) is 3 to 4 s. I expected the lookups to dominate, but a run at 4,000 readings/s
with 10,000 keys also waited 1.4 s at its first split. Its third to sixth changes waited 152 to 254 ms, on a machine whose load average was near 200.
So much of the stall is probably code that runs for the first time. No profile of an idle machine exists yet. These steps are untried:

- Add `repartition` to the workload `training`, so that the ahead-of-time cache has these classes.
- Merge a producer's queued batches. Eight sites that send every 2 ms make 64,000 requests/s for 16 partitions, which slows the recovery.
- Pace the scan while records wait. It shares one worker with the junctions' batches.
