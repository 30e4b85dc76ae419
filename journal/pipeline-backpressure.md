# Backpressure in the log, per pipeline

## Problem

The log layer knew no pipelines. One pipeline that wrote faster than a link, a disk or the spilling could follow made every log
of the server wait or refuse records, and a pipeline with 1,024 logs reduced each other log's share of the disk to a thousandth.

## Decisions

**A window that follows the delay, for each pipeline and follower.** A fixed window was rejected without being built: 1 MiB
starves a long path, and 16 MiB is a queue of 300 ms on a link of 50 MB/s. The controller is the one that admission already
had. An acknowledgement follows the follower's sync, so one signal covers the link and the follower's disk. The first version
also counted the empty entry that starts a generation, and a simulated failover of 300 logs took 308 ms instead of under 120.

**No small window on the primary's own disk.** A full log refuses requests, which an ordinary busy pipeline must not see.
Two followers commit without the primary's sync, so only the refusal at 64 MiB had to become specific to the pipeline.

**A share of the disk needs two conditions.** If every log of a full pipeline refused records, its junction could never take
the ingestor's backlog. A log is full only if its pipeline is, and it also holds its own part of the pipeline's share.

**Large entries.** Splitting a request into several entries would remove the problem, but a request must commit wholly or not
at all. They use the other lane instead. In the profile, most time went to fresh direct memory for each whole frame, and to
copying the receive buffer as it grew, so the mesh now passes such frames in pieces.

**Pacing only creation and removal.** Delaying a new generation of an existing log would leave the slice and the replica in
disagreement, so only new replicas, new tasks without a log, and removals wait.

## Measurements

One run each, on three data servers of a shared, busy machine. The figure is the CPU time of the longest iteration of a shard.

| Case | Before | After |
| --- | --- | --- |
| 4,096 partitions, then 31 emitters on 1,024 partitions, each created and deleted | 185 ms | 64 ms |
| Four sources whose requests decode to 44 MB | 1,153 ms | 367 ms |

Decoding entries on a worker gained nothing by itself in the second case (351 ms without it). What remains there is mostly in
the first seconds, while the heap grows: the shard still encodes the entry, and decodes it again for a reader that lags.

With a first window of 2 MiB, and messages of a whole chunk whatever the window had left, 4 of 400 simulated overloads delayed
another pipeline by 100 to 116 ms, on links and disks of 64 MiB/s. A link's window now starts at 1 MiB, and bounds each message.
