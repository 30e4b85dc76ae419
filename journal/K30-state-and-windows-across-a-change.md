# K30: a lagging record saw later state, and a removed emitter missed held records

A review of the results against the brief found both.

**Later state.** Each partition passed a barrier on its own, so a lagging record read a counter that the next revision had raised.
`BarrierAlignment` now starts a stateful junction's segment only when all segments that closed by its opening revision have ended. A rule
that waited for any lagging partition was dropped, because two junctions in a row could then wait for each other through a full backlog.

Cost: the flows in scope wait for the slowest input, and their entries stay in the input logs meanwhile. If such a log also carries the lagging
input and has used its share of the disk, the wait lasts until space is added or that backlog is discarded. A forced activation is exempt.

**Held records.** An edit downstream left the windows open, so they reached only the new sinks. The planner now splits the windows that lose a
destination. The barrier names their junction in `windowSplits`, so it emits them without entering the scope. This needs feature level 2.
`keepWindows` restores the earlier behavior.

It remains open where an emitter outside the scope reads the same junction. Two designs were considered, and neither was built:

- Splitting there too would give that emitter partial windows, and turn the stragglers of a `sort` into dead letters, whenever an unrelated consumer is removed.
- Sending copies only to the removed emitter needs entries with recipients, and a second version of the state of every step downstream of the window.

Tests: `StateChangeTest.hidesTheStateOfALaterRevisionFromALaggingInput` and `deliversHeldRecordsToTheSinkOfTheirRevision`.
`splitsNoWindowOfAnEmitterOutsideTheScope` has the rest as an expected failure. The simulator's `Revisions` computes the new splits from its own graphs, and requires them.
