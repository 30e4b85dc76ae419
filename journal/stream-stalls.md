# Two permanent stalls behind a sort

Both came from `streams` seeds beyond those that the test suite runs, at about one seed in 2,000. Printing each lane's readers at the timeout showed both causes.

**Seed 3976.** An old segment still waited for held records while all later segments of its flow had retired. The lane met a barrier of one of those, started a reader,
and waited for a program that no slice had any more. The lane recognized only the direct successor of the slice's last segment as retired. Now it starts no reader
beyond the end of the slice's flow, and starts those that a later slice brings. My first guess was that the deleted sort had not drained; its barriers showed that it had.

**Seed 8483.** Barrier 3 waited for one partition. That partition's entry waited until another ingestor had reached its ingest time, because of change 4, and that
ingestor stood at barrier 3. Each kind of wait was free of cycles alone, but not both together. Now an entry that an earlier barrier awaits does not wait for time.

## Open: chained junctions after the upgrade

With `pre → first → second`, `pre` paused and an ingestor replaced under 0.3.0, `second` waits for ever after the upgrade (24 of 24 cases; 12 controls pass).
The guess was a stored predecessor on the segments of `second`. Clearing the predecessors of all its flows after the conversion changed nothing, and was undone.
