# Backup as a consistent cut of the logs

## Problem

A backup must be taken under load, and a restored cluster must continue its totals exactly. Keyed state alone is not
enough for that: a total is exact only if it agrees with the producers' receipts, the Kafka offsets and the unprocessed backlog.

## Options

None of the rejected options was built. They were rejected by reading the code.

| Option | Why not |
| --- | --- |
| Scan each junction's keys, and load them into new nodes | Each key is consistent in itself, but reflects another moment, so no source can know where to resume. Window state also holds partition ids and epochs, which would need rewriting. |
| A barrier through every flow, with a copy of the state where it passes | A junction with several partitions must align them, which stalls its flows for as long as its slowest input lags. A stalled node would block the backup. |
| Copy logs downstream first, and rewind the cursors | It needs no pause, but partitions of one ingestor forward shares to each other, so they have no order. Dead letters and source handovers would each need their own rule. |
| Chandy-Lamport markers on the mesh | They need a connection between all pairs of servers on every lane, and a reset loses a marker. |

## Decision

One log affects another only through committed entries. Every primary records its end offset and commits nothing beyond it. The
leader then captures the control state, and the primaries resume. No cut can contain an effect of an entry that another cut
lacks. The hold has a timeout, and a cut counts only if its primary was still holding, had the generation that the captured state
names, and committed up to the cut. The cost without a backup is one `Math.min` for each commit.

The archive holds each log's entries from its release offset. A failover already relies on their replay giving the state, so
the backup knows nothing about junctions, partitions or cursors, and new kinds of state are included by themselves. The price is size:
a log holds its state more than once.

Marks, positions and dead-letter extents contain offsets, so a restore keeps the offsets and the log ids. It writes the logs
to their replicas before they are assigned, and they start as trusted replicas. Released ranges stay released.

## Ids

The first idea was to rely on the jump to the wall clock that every new generation makes. That separates a cluster from its own past, but
not two clusters that run side by side: at a million records a second, a range that starts one second lower reaches the other in
17 minutes. New partition ids would need a rewrite of every entry and of window state, and the backlog would lose its ids. So
the numbers move to a random point above the clock's range.

The first version appended an entry with the new numbers, which meant rebuilding the partition's stream state outside the engine. Now a restore raises all generations to one
epoch above 2^20, and the partition's writer derives the band from that. No entry is written.

New record numbers were wrongly thought to be enough. A window that was open at the cut kept the id of its first record, so a sink that
drops repeated ids counted 2 or 8 of 5 records. Totals behind a sort or several ingestors had the same fault.

| Option | Result |
| --- | --- |
| Tag every output of a restored junction | A replay computes ids without the log, so its corrections would miss their rows. A backlog with determined content would be delivered twice. |
| Tag the windows that are in the restored state | Misses those that the backlog opens. |
| Tag an undetermined output if its record number is below the epoch's band | Chosen. A log that is created later inherits the epoch, so exactly the records of the backup are below the band. The epoch has 20 random bits, which separate two restores of one backup. |

No choice of ids lets a sink sum both histories, because the restored cluster cannot know what the original delivered after the cut.

## The control state

Table updates for a whole state would need one for every table, present and future. Instead one consensus entry holds the archived snapshot and the placement. Each control server builds the
state from it, and the leader starts again, as after a conversion. A change that was already in flight when the cluster was reserved ends the reservation, so it needs no check of its own.

## Deleted logs

Under a repartitioning every 0.6 s, one of three small backups failed, because a retired parent log was deleted before its copy. A long backup would never have finished. A server now keeps
a removed log until the backup has copied it, or until a log there is out of space.

## A Kafka source that was removed after the cut

Found by reading the code for a test of the manual's procedures. A removed source marks its group's offsets as final, and a source that finds
a final offset beyond its own continues there, because another ingestor has read those messages. After a restore that skipped everything
between the cut and the removal, which is the accident that a backup is for.

| Option | Result |
| --- | --- |
| Put the ingestor's id in the final mark, and ignore one's own | Still skips if the original renamed the ingestor first. |
| Store a mark at the removal, and trust the group only with it | Sources that 0.3.0 removed have no mark, and would repeat messages. |
| Store the restore epoch among the positions once the group has the restored offsets, and ignore the group until then | Chosen. A source that was absent at the cut and returns after the restore can repeat what another ingestor read. |

## The simulator

`Backup` and `Restore` block, so they seemed to need a rewrite as callbacks. Instead their waits go through `BackupRuntime`, whose simulated form runs the
simulation until the reply has arrived. The sinks keep what they had received while all logs held their commits, so both clusters' outputs form one history for the existing checkers.
It showed that a restore whose answer is lost left no way to learn `nextIds`, hence `restore --dry-run`. With the hold of commits removed, 9 of 60 seeds fail.

## The pause

The first version doubled its limit of 100 ms after every four attempts, so a busy cluster paused for up to 1.6 s. The limit is now fixed, and only `--max-pause` raises it.

## Results

Six backups were taken while an ingestor and a keyed relay were repartitioned about every 0.6 s, three of them after a data server's kill. They were restored onto 1, 2, 3 and 5 data servers.
After the sources had sent everything again, all 20 totals were exact each time, and no id had other content than in the original.

The largest latency of `bench` (8 pipelines, 400 sites with their own tokens, 3 data servers), in alternating runs without and with backups:

| Records/s | Without | With |
| --- | --- | --- |
| 30,000 | 256 ms | 60 ms |
| 30,000 | 236 ms | 203 ms |
| 30,000 | 348 ms | 3,244 ms |
| 10,000 | 116 ms | 272 ms |

Other work shared the machine. In the slow runs the load generator and the servers were descheduled too, so these runs neither show nor refute the goal of 100 ms. It needs a quiet machine.

## A stall at the end of a large backup

On cores of their own, backups of 15 to 22 MB added 17 to 58 ms, and larger ones broke the goal. The suspects were the pause and the copy. The servers' recorded delays showed neither: all three waited for their
disk at the moment when the command synced the finished archive to it. The command now writes synchronously, 2 MiB at a time.

| Added latency with `keyed-state` at 300,000 records/s | About 125 MB | About 205 MB | About 295 MB |
| --- | --- | --- | --- |
| One sync at the end (one run) | 131 ms | 160 ms | 201 ms |
| A sync for each 2 MiB (three later runs) | 62, 23, 12 ms | 29, 39, 37 ms | 48, 51, 56 ms |

The backups took about as long: 3.4 to 5.1 s before, and 3.0 to 5.7 s afterwards. The rest is again a wait for the disk at the end, probably while the replaced archive is deleted.
The stall of 3.2 s above did not recur, and its cause is unknown.
One more run of `redwater-local` met an overloaded machine. Its maxima were 1,140, 745 and 497 ms before the backups and 1,144, 485 and 412 ms during them, so it shows nothing about the goal.

## A Kafka source without offsets at the cut (restore-1)

Such a source, whose brokers did not answer from its creation until the cut, looked like a new ingestor that takes over a removed one's group, so it followed the final mark and skipped messages.
Every new source now stores its restore epoch before it connects. A cut in the milliseconds between the barrier and that entry is not covered, and a source that was to take over a group reads the topic again.
