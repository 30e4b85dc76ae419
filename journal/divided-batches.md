# Dividing batches

## Problem

Four limits counted a whole batch: a junction's output (131,072 rows, 20 MiB), its intermediate values (192 MiB), its
state delta (8 MiB) and merged inputs (262,144 rows, 48 MiB). With a 96-way `explode`, 635 of 2,000 valid records became dead
letters in one request and none in four. 8,000 records through six diamonds blocked an emitter for good.

## Options

1. **Higher limits.** A slice of 160 KiB can have 20,000 rows, and each may become 131,072. No limit covers that.
2. **Smaller slices, chosen from the graph.** Slices have positions in logs, so they must be equal for every reader and
   every revision.
3. **Dividing in the consumer only.** That works for an emitter, but a stateful junction must put the result into log
   entries of at most 64 MiB, and its consumers merge those with other logs by position.
4. **A position for each record** (chosen). An entry already owns 2^20 positions. A part that ends n records before the end
   of its entry takes the position n below the entry's, in every log. A consumer that merges a divided log with an undivided
   one cuts the latter at the same record, which keeps each key's order.

An evaluation of several rows throws when it exceeds 65,536 rows or 8 MiB, and the lane retries with an eighth. A single
row runs under the old limits, which are at least twice as high. The factor matters: buffers grow by doubling, so a row
alone can be charged up to twice what it adds to a batch.

The sequence of parts depends only on the data and the program. The dead-letter log recognizes a repetition by position and
index, so a successor that divided elsewhere could have its letters skipped. The one check that depends on cached outputs
(96 MiB held at once) therefore switches the rest of its entry to letters without a position.

## What has no position

Slices of entries in format version 1 have consecutive positions, as do those of an entry with 2^20 records or more, and the
windows that one entry emits share one record. These are divided by rows, without positions. An emitter streams the parts.
A log owner collects them into one entry, so there the windows of one entry still share one record's limits.

## What failed

The simulator first used its limit of 4 rows for the division by rows too. That changes the order of one record's copies
at a merge, which its reference model rejected in 5 of 60 seeds, and it made a flush of 100,000 windows retry from 4,096 rows
for each 4. The configurable limit now divides only between records.
