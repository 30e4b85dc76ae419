# Retention, and replay through state

## Problem

The replayable history was whatever the write-ahead log still held. A rebuilt replica started at the release offset, so
replacing one server cut 40,000 replayable records to 9,760. Replay and dead-letter replay were refused upstream of a stateful
junction, so a reading whose tariff lookup had failed could never be billed. The options below were compared by reading the
protocol; none but the chosen ones was built, and no timing has been taken.

## Where retained records live

| Option | Outcome |
| --- | --- |
| Hold the release offset back | The smallest edit. But a standby replays from the release offset, and a new primary adopts from it, so a failover to a rebuilt server would read two days of entries first. Retained bytes would also count as backlog, and make other pipelines' logs full. |
| A second offset that the primary replicates | A primary with an emptied disk does not know it, and would tell its followers to drop everything. A follower that is short of space would need a protocol to ask for eviction. |
| Each replica decides alone, below the release offset | Chosen. Eviction needs no message, so it cannot wait for anything. A replica that lacks entries copies them backwards in the background. |

Two things had to be added. A follower that was behind the release offset used to start again there, which would have
discarded its retained entries at every restart; it now continues from its own end. And a replay could not tell "nothing
arrived before this" from "it has expired", so the last expired entry stays as proof.

A stateful junction inherits the retention of its ingestors. Recomputing its outputs in scratch state gives wrong running
totals, unless the replay starts at the first record ever.

## Counting a replayed record once

| Option | Outcome |
| --- | --- |
| Send the rows to the junction's primary | Its log merges streams by the ingestor's positions, and such rows have none. They would also bypass gates and backpressure. |
| Append them to the ingestor as new records | Every other consumer would get them again, and a dead letter holds the failed node's input, not the ingestor's. |
| Append them to the ingestor's partition, addressed to one node | Chosen. Failover, gates, backlogs and dead letters apply unchanged. A row gets a new record number and carries its old id in the suffix column, because the branches of a diamond need one origin per position. |

A watermark per node would have been enough to drop repetitions, if every dead letter were replayed in order. One that still
fails must stay replayable, so the ledger is a set of ranges. The partition stores it atomically with the rows. The source log
stores it too, before as an intent and afterwards as a fact, because a repartitioning replaces the partitions. A row that has
only the intent, for partitions that have since been replaced, is reported and not appended.

Which records a junction has missed is computed by evaluating their own revision, compiled again from the history. Storing
the numbers of the records that reach each junction would need no history, but would add work for every record of every run.

## Corrections

The first design had four ways to a wrong total.

**Filtered records.** The ledger kept a gap for each run of filtered records, and stopped at 4,096 runs, after which a wider filter
could not reach them. Failing at the limit would have made every large replay behind a filter fail. A bitmap still grows with the
records, and each step reads the whole ledger. Instead, the ledger now has one scope for each version of the junction and its
upstream nodes, whose ranges mean "examined". A later replay evaluates that version to find which of those records it appended.
A record whose replay was interrupted is appended in the scope of that replay, because the partitions know only those tokens.

**Reprocessing.** A replayed row is the input of one node, so a reprocessed backlog dropped it if that node had left the path. A dead
letter would have reported the row, but could never be replayed, and the lane does not know the replaced version. The command is
refused instead, from a list of the replayed record numbers in each partition. The reverse also counted twice: a stateful junction
reprocessed its backlog with a fixed step, and the dead letters of that step were replayed afterwards. They are now reported.

**Identities.** Only partition 0 knows the identities, and the tokens must be stored atomically with them. A request that reserves the
identities before the rows go to their partitions would keep the ids, but needs a second ledger of the dropped rows. The decoded
readings pass through the source instead, in one entry with their shares. They get new ids, which no producer has seen anyway.

**Repeated dead letters.** See [dead letters](dead-letters.md#repetitions).
