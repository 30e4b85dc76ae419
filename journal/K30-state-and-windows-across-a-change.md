# K30: a lagging record saw later state, and a removed emitter missed held records

A review of the results against the brief found both.

**Later state.** Each partition passed a barrier on its own, so a lagging record read a counter that the next revision had raised.
`BarrierAlignment` now starts a stateful junction's segment only when all segments that closed by its opening revision have ended. A rule
that waited for any lagging partition was dropped, because two junctions in a row could then wait for each other through a full backlog.

Cost: the flows in scope wait for the slowest input, and their entries stay in the input logs meanwhile. A forced activation is exempt, and
[state-36](state-36-paused-input-stops-others.md) narrows the wait.

A review suspected a deadlock if those entries fill a log that also carries the lagging input. The simulator showed it only with that input's clock ahead,
because the disk reserve went to a partition that lags in ingest time. It now also goes to one that has yet to read an active barrier
(`DegradedDiskTest.alignsALaggingInputBehindASharedLogThatIsFull`). The log can exceed its share by that backlog.

**Held records.** An edit downstream left the windows open, so they reached only the new sinks. This half is open.

A barrier that also split the windows upstream of a lost destination was built and undone. An independent test showed that an edit of a sink's address
then turned the stragglers of a `sort` into dead letters, and that two such edits during a lag reordered windows or sent them to a former sink.
Sending copies only to the removed emitter would need entries with recipients, and a second version of the state of every step behind the window.

Tests: `StateChangeTest.hidesTheStateOfALaterRevisionFromALaggingInput`. `splitsNoWindowOfAnEmitterOutsideTheScope` has the open half as an expected failure.
