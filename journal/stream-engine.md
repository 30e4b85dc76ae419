# Streams of windows and sorts in the data plane (S1 to S7)

A held row borrowed an input partition's position and revision. Now its junction starts a stream. This deleted
`FlushAlignment`, `WindowEpochs`, `WindowCutter`, `WindowPositions` and `WindowRows` (593 lines), and split `LogOutput`
(883), `Lane` (686) and `LogState`. The package `engine.task` still grew, from 6,700 to 7,800 lines.

| Decision | Rejected | Reason |
| --- | --- | --- |
| One reader for each live segment | One merger over the logs of all live segments | After a restart the cursors differ, and an old segment must sometimes pass a new one |
| A cursor passes its closing barrier only once the slice has that barrier | Keep it before the barrier until the segment ends | It would pin the whole holding time, and a full log never releases the held rows |
| Several revisions of one call are several entries, with `PendingRuns` in the first | Several runs in one entry | Every reader would need to cut entries. The cost is a second copy of the later runs |
| Stream time is the slowest input's | The latest input's | A stalled partition's keys would look idle downstream. Rows carry their own time |
| Only junction streams use entry version 3 | All streams | Ingestor entries keep their size and need no conversion |
| The last barrier of a stream awaits forced inputs | Skip them, as other barriers do | Their late records would have no consumer |
| A declared loss also gives each stream downstream a `LogRecovery` | Rebuild nested barriers | The control state does not know which input carried a retired barrier |

## Wrong guesses

| Guess | Counterexample | Rule now |
| --- | --- | --- |
| Inputs outside a change need no alignment | 11 of 100 `sharedKeys` seeds: a drain behind a lagging input released records ingested long after the change | `TimeAlignment` |
| A partition that waits at a later barrier has reached every earlier time | `streams` 207, `cluster` 112: after a clock step, a new input and that partition waited for each other | A reached barrier counts whatever its time |
| A shared sink can always follow stream order | `cluster` 88: a member's predecessors waited for old rows behind rows that waited for the member | Segments from the waiting one on are deferred in all members |
| Ignoring the waiting member is enough | `streams` 2 and `cluster` 156 then reordered rows | The same |
| Only the junction's own log must exceed `maxBacklog` | `streams` 196: the successor's backlog filled a log upstream of the sort | Heartbeat requests suspend the limit upstream for 5 s, every second |
| A lane commits its cursors in step order | `streams` 3451: a segment's end was queued behind rows of a later one, which waited for it | An end passes the steps of later segments |
| A new partition has had no records | `streams` 744: a replaced ingestor's second part had `partial: false` | A replacement numbers its records from 1 |

`BarrierAlignmentTest` sent time 5 through a second ingestor 200 ms after time 8, with a lateness of 1 s, and expected it
to be sorted while that ingestor lagged. The record is now late with and without the lag, which a test asserts. The other
cases send it first.

One simulator JVM (Temurin 25.0.3) crashed in C2's `PhiNode::Ideal`.

## Open

streams-1 and streams-2 have one cause. Old rows can pass new ones only between two segments of an emitter: a log has
one order, and a segment outside the change has rows of both revisions. Waiting there could deadlock, so those two do not wait.
[stream-deferral.md](stream-deferral.md) closes both; their causes differed.
