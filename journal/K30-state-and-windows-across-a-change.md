# K30: a lagging record saw later state, and a removed emitter missed held records

A review of the results against the brief found both.

**Later state.** Each partition passed a barrier on its own, so a lagging record read a counter that the next revision had raised.
`BarrierAlignment` now starts a stateful junction's segment only when all segments that closed by its opening revision have ended. A rule
that waited for any lagging partition was dropped, because two junctions in a row could then wait for each other through a full backlog.

Cost: the flows in scope wait for the slowest input, and their entries stay in the input logs meanwhile. If such a log also carries the lagging
input and has used its share of the disk, the wait lasts until space is added or that backlog is discarded. A forced activation is exempt.

**Held records.** An edit downstream left the windows open, so they reached only the new sinks. This half is open.

A barrier that also split the windows upstream of a lost destination was built and undone. An independent test showed that an edit of a sink's address
then turned the stragglers of a `sort` into dead letters, and that two such edits during a lag reordered windows or sent them to a former sink.
Sending copies only to the removed emitter would need entries with recipients, and a second version of the state of every step behind the window.

Tests: `StateChangeTest.hidesTheStateOfALaterRevisionFromALaggingInput`. `splitsNoWindowOfAnEmitterOutsideTheScope` has the open half as an expected failure.
