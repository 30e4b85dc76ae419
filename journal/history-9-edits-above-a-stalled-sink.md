# history-9: edits above a stalled sink made every control leader lose its term

An independent test of recorded histories found it, and a stress test found the same cause as stress-5. A junction routed keys to 64
emitters of one unavailable sink. From the 34th edit of the junction, changes failed and the control servers elected a leader about
once a second. Unrelated changes and failovers waited too.

## Cause

Each edit leaves one unretired segment in each stalled flow. Every change indexed, rendered and sent all segments of its flows. Each
segment also had a list of predecessors, which took quadratic time to build. All of that ran on the loop that runs consensus. Segments
retired only in their flow's order, so an emitter that had moved to a healthy sink accumulated them too.

## Fix

- `FlowTable` indexes only the segments that differ from the stored flow, and keeps sorted sets from which `PredecessorFinder` reads
  the few that decide. What remains linear is a copy of the flow's array of references.
- A slice has the next 16 closed segments of each partition and destination, and the newest ones. A lane's report moves its window. A
  gate whose predecessors reach beyond a window stays closed until the list is complete.
- The segments of each destination retire separately.

One window for all partitions would be simpler, but one stalled partition would then stop the others. Sending only changed segments
would leave the first slice of each term as large as before.

## Cost

Without a control majority, a backlog stops at the end of its window (K18). A window of 16 made that likely where 0.2.0 had no
limit, so the flows with a long backlog now share 1,024 segments. The limit of 16 remains from 64 such flows, and for segments with
predecessors, whose lists grow with the square of the window. `ClusterKnownBugsTest` shows both sides. Windows and separate retirement need
feature level 2. A segment still takes about 1 KiB on each control server, and a cursor in its logs.

## Test

`LongBacklogTest`. The reproduction now makes 185 edits with no election, and an unrelated change then takes 0.04 s.
