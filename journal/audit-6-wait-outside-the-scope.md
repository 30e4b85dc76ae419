# audit-6: a change stops an ingestor outside its announced scope

An independent test of the core led `south`, which had a backlog at a paused junction, into a keyed relay. The readings of `north` in that relay
waited for the resume, although the scope listed only `south`.

**Cause.** The new segment of the relay's stream waits for the backlog of `south`, and holds the rows of all ingestors. The scope came from the flows
by ingestor.

**Fix.** `WaitScope` adds the other ingestors of a stream to the scope, at each node where another stream can have earlier records of an edited
ingestor, and downstream. They are `PlanSummary.waits` and not `gates`, because replays read a gate as a barrier. Holding `south` at the input of the
relay was considered and not built: it would stop the time of the relay, and so its windows, and `south` at healthy sinks.

**Test.** The two tests of the scope in `IngestorReplacementTest`.

**Cost.** `north` still waits. The `planHash` omits these flows, because they depend on backlogs: a change between the dry run and the commit can add
some.

**Still open.** `IngestorReplacementTest.delaysNoOtherIngestorOfAStreamThatAPausedOneJoins` is an expected failure. Two more designs were considered, and neither was built.
Delivering the rows of `north` ahead of those of `south` breaks the relay's one order for all consumers. Waiting only from the first row of `south` on keeps that order, and
suffices while the pause also holds the new rows of `south`. It needs each segment to store the ingestors that none of its predecessors concerns.

**Why no generator reached it.** No simulated run compares delays with the scope behind a stream.
