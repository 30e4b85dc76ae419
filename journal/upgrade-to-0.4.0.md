# The stopped upgrade to 0.4.0

## Old consensus logs

A killed server has up to 4,096 commands after its snapshot, and applying those decided things that 0.4.0 decides otherwise or not at all.

| Option | Verdict |
| --- | --- |
| Require a snapshot from the old release | No old release takes one on request or at shutdown |
| Load the old release's jars | The operator would have to keep them, and three layouts of their classes exist |
| Freeze a copy of `control.state` and the graph's flow derivation | About 8,000 duplicated lines |
| Replay through the current editors, and correct the differences | Chosen |

The differences that matter are three. Flows were per ingestor, so the replay passes its own `GraphEdit`. A repair chose id suffixes by itself,
so `RepairedIds` keeps that rule. And the releases differ in which repairs restart a task, so the conversion raises every task's generation by a
margin; only a generation that is too low does harm. The leader commits the converted state as one snapshot entry. So the followers' replays need
not agree with it, a later release may replay differently, and an interrupted conversion has no effect.

One difference remains. A `reprocess` that 0.3.0's leader accepted, and that its state machine then refused because a concurrent commit made it
reorder records, is replayed as accepted.

## Flows behind a window or a sort

The junction's log has rows in its ingestors' streams, and its input can have a backlog of any unretired revision. The control plane does not know
how far the junction is.

| Option | Verdict |
| --- | --- |
| Keep writing to the ingestors' streams until an upgrade barrier | Needs the borrowed positions and epochs that the release deletes |
| Start the stream at the current revision | A paused junction would pass rows of an old schema to the current consumers, and to their current sinks |
| Close the old flows without a revision | A consumer that merges the junction with its ingestor needs the barrier at one position in both logs |
| Mirror each unretired segment in the junction's stream, and close the old flows with a real change | Chosen |

The junction gets the barriers of the old revisions from its slice. It appends at once those that its inputs have passed, and aligns on the others
as usual. A mirror waits for the segment that it mirrors, so old rows come first. The visible cost is one revision in the history.

## Repairs and held copies

A reprocess compares the signatures of the logs' owners, and a mirror had a derived one. It now has the current one if the mirrored segments had. That alone would have accepted the command
and skipped the rows in the ingestor's stream, whose flow the upgrade ends. Those get the version that 0.3.0 would have given them, the ingestor's flow through the junction (`ReprocessTargets`).
The mirror's version lacks the direct path of a node that reads both.

0.3.0 did not store the suffix of a held record, so `explode` copies cannot get their own back. A time offset would move every held point, and guessing `/0`, `/1` would put a filtered copy
into another's series. Records of one key and time are numbered `/c1`, `/c2` instead. A held correction thus becomes a second point.

## Mixed releases

The feature level alone would refuse an old server only once it reaches the leader. Until then two data servers could replicate entries that one
cannot read, and a new control server could convert a running cluster. So the wire version is raised, an unconverted server exits when it meets an
old peer, and the leader waits 2 s before it converts, so that such a peer is seen first.

## Wrong guesses

- A mirror that waits for its mirrored segment deadlocks a chained window, which aligns both on each barrier. There the mirror's records wait
  instead, until the former input is at a barrier or has ended (`StreamAlignment.awaitsFormerRows`).
- A junction only records its progress in its input's stream, and appends no entry. The old segments behind a paused junction then saw a gap and
  stopped. While such a segment has a cursor, the junction appends an empty entry for each input.
- A chained window whose first junction had a backlog closes only once its former input has ended. Its values are those of 0.3.0, but its revision
  can be a later one: label 3 instead of 1 in the archive's `paused-chain`.

## Evidence

`upgrade_compatibility.py`, adapted to the new window ids, has 0 differences in 14,085 outputs from 0.3.0, and in 14,535 from 0.2.0. One run of
`held_load.py --upgrade kill` (14,840 records, 197 changes) had no loss or duplicate. Its checker, which has the rules of 0.3.0, reported 39 outputs
with a `_revision` below a record's receipt. I read one, a window.
