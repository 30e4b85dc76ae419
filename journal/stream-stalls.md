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

## Open: chained junctions after the upgrade

With `pre → first → second`, `pre` paused and an ingestor replaced under 0.3.0, `second` waits for ever after the upgrade (24 of 24 cases; 12 controls pass).
The guess was a stored predecessor on the segments of `second`. Clearing the predecessors of all its flows after the conversion changed nothing, and was undone.
