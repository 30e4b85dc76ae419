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

The goal is 100 ms, and the first measurement was 3.1 to 4.1 s at 250,000 readings/s, without the ahead-of-time cache. I expected the lookups or the scan to dominate.
They do not: with 10,000 keys instead of 8M, the largest latency was still 2.6 s. The report named `commit` and `sync`, but the syncs around the change took at most
59 ms. Those stages include the wait for the shard. Processor time by thread shows 3 busy cores of 8 before the split, and 7.5 after it, from two causes:

- Eight sites that send every 2 ms make 64,000 requests/s for 16 partitions, of four readings each. A slow server got no fewer, so it did not catch up.
- Two servers run the pipeline's code for the first time, and the load generator deoptimizes. The compilers take two to three cores for about 8 s.

| Option | Outcome |
| --- | --- |
| Merge whole batches before they are split | Not built. It also saves the producer's work, but one stalled partition would hold back the others. |
| Merge each partition's small requests, with several merged ones in flight | Not built. If one is refused, a later one may be stored before its valid parts are sent again. |
| Merge them, with one merged request in flight (`RequestMerger`) | Chosen. It starts at 32 unanswered requests for all partitions together, and at least two for each. |
| Pace the scan while records wait | Not built, because the run with 10,000 keys has no scan to speak of. |

Three alternating runs of one build, with the cache, whose training now includes a repartitioning. The gain of that training was not measured alone.

| Milliseconds | Without merging | With it |
| --- | --- | --- |
| Largest latency | 5,538, 1,770, 2,163 | 1,393, 766, 1,106 |
| p99 | 3,539, 1,253, 1,655 | 668, 338, 680 |
| Median | 99, 49, 30 | 61, 40, 58 |

One earlier run with merging and without the cache reached 12 s. Its collections took three times as long as in other runs, so the host probably withheld the cores,
but that run recorded no steal time. A merged request is encoded twice, and a record behind it waits for up to one more commit.

What remains is cold code: in the slowest half second, the load generator alone sent 0.9 s late. The next design to try is a split in two steps, so that the new
servers warm up on a small share of the keys.

A later profile by thread, with 1M keys, confirms the cause. In the second after the split, all processes use 7.0 of 8 cores instead of 2.5. The three servers' compilers take 2.8 cores and the
load generator's 0.9, while no shard uses more than 0.4. The slowest server's shard waited 0.6 s for a core.
