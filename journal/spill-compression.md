# Compressing spill files

**Problem.** A `redwater` reading took 73 bytes of backlog on each replica. The goal is half of that, with a catch-up at ten times the live rate.

## Codecs and block sizes

The input is the ingestors' entries in one server's write-ahead log, from `bench eighth` with 8 pipelines at 40,000 readings/s: 329,738
readings, 87.1 bytes each in version 1. Most of those bytes are notes of random letters, and the generator has only 256 different notes. That
favors large blocks, so the last column repeats the test with every note drawn again. Its letters alone have about 29 bytes of entropy per reading.

| Codec | Block | Bytes per reading | With unique notes |
| --- | --- | --- | --- |
| LZ4 | One entry | 73.6 | 76.2 |
| LZ4 | 256 KiB | 54.0 | 72.3 |
| Deflate 1 | 256 KiB | 45.1 | 54.4 |
| Zstandard 1 | One entry | 55.2 | 57.1 |
| Zstandard 1 | 64 KiB | 42.2 | 52.6 |
| Zstandard -1 | 256 KiB | 41.1 | 69.8 |
| **Zstandard 1** | **256 KiB** | **29.2** | **51.9** |
| Zstandard 3 | 256 KiB | 27.9 | 50.1 |
| Zstandard 6 | 256 KiB | 27.4 | 49.5 |
| Zstandard 1 | 1 MiB | 22.7 | 51.4 |

No codec halves unique random text. The machine was busy, so speeds are rough: Zstandard 1 compressed 114 to 362 MB/s of thread time, LZ4
126 to 650, Zstandard 3 75 to 93, Zstandard 6 40 to 70, and Deflate 39 to 45.

256 KiB is what a subscription reads at once, so a catch-up decompresses each block once. With 1 MiB, each probe of a binary search would cost four times
as much, for a gain that only the repeated notes give. A small cache serves readers with less credit.

Entries are compressed when they leave the write-ahead log, on the maintenance thread. Compressing them at the append would cost the shard time and
give the ratio of single entries.

With every core of the machine saturated, alternating runs of a 65 s outage caught up at 6.1, 7.0 and 6.6 times the live rate without compression, and at
5.1, 12.1 and 6.6 times with it. `single` at 800,000 readings/s then gave 491k, 536k and 465k readings per CPU-second without retention, and 450k, 413k and 425k
with it. Over those whole runs, the servers used 4, 9 and 2% more processor time. [Performance](../docs/performance.md#retention-and-backlogs) has the catch-up on
reserved cores. The cost in throughput and latency still needs a quiet machine.

## Processor time

A profile of `keyed-state` at 1M readings/s had 27% of the data servers' samples in the writing of spill files, and 21% in Zstandard itself. Its junction's
log outgrows the write-ahead log, so every replica compresses deltas that the next checkpoints release.

Faster levels are no remedy. These figures are for 16 MiB of each workload's write-ahead log, as the best of three passes on a busy machine.

| Level | `single`: size, ns per byte | `keyed-state`: size, ns per byte |
| --- | --- | --- |
| **1** | 0.50, 4.0 | 0.39, 4.5 |
| -3 | 0.59, 3.4 | 0.50, 3.6 |
| -20 | 0.72, 2.1 | 0.77, 2.5 |
| The lowest, which only copies | 1.00, 0.6 | 1.00, 0.6 |

Retained entries stay compressed. By calculation, copying them would save `single` 170 ns per reading, about a tenth, and halve the history that a disk holds. Their
compression starts only when the write-ahead log is full, after about 40 s of `single`. Before that, one run each gave 553,000 readings per CPU-second and 551,000 for 0.3.0.

## What went wrong

- Eight simulator tests and one process test filled a disk with `xxxx`, and no longer did. The simulator tests keep their records and turn compression
  off. The process test sends random padding.
- A server of an upgrade that is not converted yet must write no file that the earlier release refuses. Reclamation therefore waits for the first
  assignment or message of a peer.

## The default of `maxBacklog`

Removing the 8 GiB was not enough. Shares were equal per log, so a pipeline with many partitions, or a second stalled one, reached the hard limit,
at which every log is full. Shares are now per pipeline, and apply to ingestors only: a junction's log frees its input, so a lower limit there
could stop both ([storage-2](storage-2-disk-share-deadlock.md)). A fixed share of the disk per pipeline would refuse sources on an empty disk.
