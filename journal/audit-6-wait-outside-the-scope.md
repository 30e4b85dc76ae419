# audit-6: a change stops an ingestor outside its announced scope

An independent test of the core led `south`, which had a backlog at a paused junction, into a keyed relay. The readings of `north` in that relay
waited for the resume, although the scope listed only `south`.

**Cause.** The new segment of the relay's stream waits for the backlog of `south`, and holds the rows of all ingestors. The scope came from the flows
by ingestor.

**Fix.** `WaitScope` adds the other ingestors of a stream to the scope, at each node where another stream can have earlier records of an edited
ingestor, and downstream. They are `PlanSummary.waits` and not `gates`, because replays read a gate as a barrier. Holding `south` at the input of the
relay was considered and not built: it would stop the time of the relay, and so its windows, and `south` at healthy sinks.

That only announced the wait. Now the segment also stores the ingestors whose keys no predecessor can have passed on (`WaitExemptions`), and passes their records while its gate is closed (`GateBypass`).
It stops at the first record of another ingestor, or the first window. A pause that holds the backlog of `south` also holds its new records, so `north` continues.

**What must wait.** If a new record of `south` enters the stream before the backlog has left, the later ones of `north` wait behind it, as the plan announces. Delivering them first would break the stream's one order for all consumers.
A `window`, `sort` or keyed relay that reads the stream waits as a whole, because its own barrier awaits the backlog.

**Test.** `IngestorReplacementTest`: the two tests of the scope, `delaysNoOtherIngestorOfAStreamThatAPausedOneJoins` and `holdsAStreamFromTheFirstRecordOfAReplacingIngestor`.

**Cost.** The `planHash` omits these flows, because they depend on backlogs: a change between the dry run and the commit can add
some. A redirect to the same sink ends the exemptions, and so does the departure of an ingestor while a wait lasts.

**Why no generator reached it.** No simulated run compares delays with the scope behind a stream.
