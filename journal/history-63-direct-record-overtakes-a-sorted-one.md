# history-63: a record overtook its ingestor's held ones when a sink left a `sort`

An independent test of recorded histories found it. Two ingestors fed a `sort`, and its sink was behind. A change connected the emitter to the ingestors, or also deleted the `sort`.
The sink then received the next record of one ingestor before its held record of that key. The same happened when a sink entered a `sort`, or moved to another one.

The held record leaves in the partition that owns the key ([K8](K8-window-order-across-ingestors.md)), which is the other ingestor's. The emitter's next segment waited only for the former segment of its own ingestor.

From feature level 2, a commit compares the last `window` or `sort` on each path of an emitter's new segment with those of the sink's backlog (`HoldingSteps`). If they differ, the segment waits for the sink's
closed segments of all ingestors of that junction (`JunctionPredecessors`). It stores only the junction's key, because a list of ingestors in each segment would be quadratic.
Only emitters wait, and only for segments that closed by their opening revision, so the waits form no cycle. A forced activation ends the wait.

Cost: the new records of those flows wait for the slowest of those ingestors, also for a paused one, and for their slice. A segment and a slice's predecessor have new fields.

Two cases are open:

- Only some ingestors enter or leave the `sort`. The owner's flow to the sink is then outside the scope, so it has neither a closed segment to await nor a gate. Putting it in scope would break P10 unless it passes an edited node.
  For an ingestor that leaves, a wait for a position of the owner's open cursor would do, but the junction does not record where the owner has emitted the last split record. That was not implemented.
- The sink reads another log behind the `sort`, one change disconnects it, and a later one connects it. The versions beyond that log can have retired by then, so the commit does not see the `sort`. This case has no test.

Tests: `SortRewiringTest`, which has the first open case as an expected failure.
