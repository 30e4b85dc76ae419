# Planning changes around windows and sorts

## Problem

A held record borrowed the position, id and revision of the record that released it. The planner predicted when that could be observed,
with five classes (609 lines) that read filters as text. promise-1, -2, -3 and -5 each needed no fault and passed all of them.

## Decision

A junction with a `window` or `sort` starts a stream. The graph has two views of its flows:

| View | Key | Used for |
| --- | --- | --- |
| `getFlows` | Ingestor | The announced scope, id suffixes, previews, replays |
| `getStreamFlows` | Stream | Segments, cursors, programs, barriers |

Without such a junction upstream, both are the same objects, so ordinary pipelines and their stored signatures are untouched.

## Options

None of these was built; they were rejected on paper.

- **Only flows by stream.** Suffixes need to see through a `sort`, because its records keep their ids, and the API announces gates by ingestor.
  Both would have needed the removed view again.
- **A record's own revision selects its segment.** With ingestors A and B, an edit above A at revision 7 cuts the stream, while B's records keep
  revision 3 for ever. The segment that ends at 7 would never retire.
- **Give every ingestor of the junction a barrier.** That repairs the above, but a paused or unreachable B would then hold up a change that does not concern it.
- **Cut the stream only when all its inputs are in scope.** A chained window then never learns that the first one was split.
- **Chosen: tag a record with the stream's last barrier at its arrival.** The tag selects the segment, and the receipt's revision is only a label. The two
  select the same downstream logic, because any edit downstream has every input in scope.
- **Put a drained sort's siblings in scope, as for a split.** Every window behind that sort would be split by an edit of one unrelated stateful consumer.
  A drain alters no logic, so it is only a property of the barrier.
- **Split whenever a destination joins.** Simple and safe, but each new chart would give billing partial windows.
- **Read "has had records" from the change history.** It expires, and wide changes make it large. The window's node stores at most 1,024 hashes instead,
  clears them at a split, and treats a full list as matching everything.

## Wrong guesses

- I took the three conditions of S5 (in scope, a destination leaves, one joins that has had records) as complete. Writing the simulator's oracle gave a
  counterexample: `in → window → filter(meter < 3) → out` beside `in → filter(meter >= 3) → out`, and a change that swaps the filters. No destination leaves or
  joins, yet some readings arrive twice and others never. The added condition reads no expression: any edit of steps or edges between the window and
  a destination that has, or had, a path around it.
- Simulator seeds then found two more: a sink that was reached only through the window was remembered as a former destination, which split needlessly (seeds 8
  and 699), and a later junction that exchanged its `window` for a `sort` was not seen as a step that leaves (seed 939).
- The first version derived streams only for nodes whose flows by ingestor had changed. A split from downstream changes none of the junction's, so its siblings
  stayed out of scope. The planner's test showed it.

## Keys that move between stateful junctions

The manual's canary billed 600 Wh for 500. Moving state with its key would be the full fix, but a route is an arbitrary expression over records, so no set of
keys is known at the change. A refusal by the leader would break valid API changes, for which moved keys may be intended. So the plan lists the pairs
(`KeyMoves`), and `apply` and the console stop as they do for a preview's objection. The comparison is by the text of conditions, so it can report a move
where two independent filters are edited together.
