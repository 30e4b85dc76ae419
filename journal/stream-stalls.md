# Two permanent stalls behind a sort

Both came from `streams` seeds beyond those that the test suite runs, at about one seed in 2,000. Printing each lane's readers at the timeout showed both causes.

**Seed 3976.** An old segment still waited for held records while all later segments of its flow had retired. The lane met a barrier of one of those, started a reader,
and waited for a program that no slice had any more. The lane recognized only the direct successor of the slice's last segment as retired. Now it starts no reader
beyond the end of the slice's flow, and starts those that a later slice brings. My first guess was that the deleted sort had not drained; its barriers showed that it had.

**Seed 8483.** Barrier 3 waited for one partition. That partition's entry waited until another ingestor had reached its ingest time, because of change 4, and that
ingestor stood at barrier 3. Each kind of wait was free of cycles alone, but not both together. Now an entry that an earlier barrier awaits does not wait for time.

## Two more (streams-8)

**Seed 21232.** A relay's oldest segment appended the last held row, which ended the suspension of `maxBacklog`. The newest segment then waited for capacity before it had looked at that entry, and
the segment between them waited for the newest one's turn. An entry that the log already has now needs no turn.

**Seed 21303.** A sort's only input became another sort, whose log was full before the connecting barrier, because its sink waited for the first sort's held rows. The request that suspends `maxBacklog`
went only to logs with an open cursor. It now goes also to those whose barrier is yet to come.

## Chained junctions after the upgrade

With `pre → first → second`, `pre` paused and an ingestor replaced under 0.3.0, `second` waited for ever after the upgrade (24 of 24 cases).
The first guess was a stored predecessor on the segments of `second`. Clearing those changed nothing.

`second` reads the stream of `first` only after its *former inputs*, the ingestors' streams in which 0.3.0 wrote the rows of `first`. That wait is free of cycles
only if no awaited former input waits for the stream. Two did:

- A new ingestor had passed its opening barrier under 0.3.0, and waited until `second` had it too, which needs the stream. It has no rows of the current revision, and is no longer awaited.
- A `sort` aligns a change of one input with the others by ingest time, so a former input waited for the stream's time. It no longer does. Letting the stream pass a former input
  that waits for time would also end the cycle, but could make that input's rows late, and so dead letters.

A generator found the second cause: pipelines of two to five junctions, one of them paused, with up to three of 14 kinds of change before the upgrade, and in some runs one after it.
It compared each key's sum and order, and required every change to retire.

| Build | Pipelines | Stalled |
| --- | --- | --- |
| Before (fewer kinds of change) | 80 | 11 |
| First cause removed | 240 | 12 |
| Both | 420 | 0 |

Three of the 420 had times out of order, all after their last `sort` or `window` had been removed from unsorted input.
