# Flows, barriers and backlogs behind a junction's stream

## Problem

A flow was (ingestor, node) through every `window` and `sort`. Four classes (`WindowChanges`, `HoldingSteps`, `JunctionPredecessors`,
`PredecessorKeyIndex`) reconstructed which partition could carry a held key, and missed history-63 and K8.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is a junction's last barrier stored? | In `NodeRecord.activeRevision`, as an ingestor's. The junction is locked by the pending change, so shared sinks and repairs read both kinds alike. | A table of streams: one more mutator and snapshot field. |
| How does a barrier carry those downstream? | One flat list of all junctions downstream, which each junction passes on. | Nesting: it doubles with each diamond of junctions. |
| Which segments does a new one await? | Those of other streams into the same destination that share an ingestor. Each version stores its stream's ingestor ids. | All that have left the destination: an unrelated ingestor would wait for a sort's holding time. Deriving the ids from the junction's input flows: those retire first. |
| Order of two emitters of one sink on one stream | The shared-sink order, by key (K4). | Predecessors: each edit upstream would stop both for the holding time. Native sinks still use them. |
| Does an emitter that copies all records skip that order? | Only if no member has an earlier segment. | As behind an ingestor: a held row of an earlier revision, of which it gets no copy, can follow its barrier. |
| Does a slice omit old segments? | Not behind a junction, because any closed segment can still get rows. Such a slice grows with the changes behind a stalled sink. | |
| Backlog counts | A cursor's rows minus those of other revisions, from entry headers, plus the sort's held count by revision (operator-75 for `sort`). | A counter per revision in each entry: work on the record path for a rare command. |

None of these was chosen by a measurement.

## Wrong guesses

- The first flat list still had the recursive type `Barrier`. `RecordCodec` cannot bind that, and every cluster failed with a stack overflow.
- Awaiting only flows that have left the destination is not enough. One ingestor can leave a sort that still feeds the sink (simulator seed 334),
  and keys can move to a second sort beside it (seed 196).
- Comparing ingestors is not enough either: an edited route moves a key between two running paths (seeds 380, 824, 1087, 1210). `StreamMoves` compares
  the filters and routes. Comparing signatures would stop a path around a sort for the holding time at every edit upstream.
- A removed junction is no deleted ingestor: that made an unrelated ingestor wait.
- A log's newest entry can be an input's barrier and not the head of its own stream. That gave a count of 1 for 5 records.
