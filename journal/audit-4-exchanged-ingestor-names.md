# audit-4: after two ingestors exchange their names, new records overtake the backlog

An independent test of the core rolled back three renames at a stalled sink. About 175,000 of 201,001 readings were out of order.

**Cause.** An ingestor with a namesake in the backlog did not wait for those whose ids were in use again, although it continued one of them.

**Fix.** `IngestorDepartures` follows each departure through its renames. It exempts only ingestors that continue under their own id without a rename,
as after an edit of `partitions`.

**Test.** `IngestorReplacementTest.deliversTheBacklogsOfIngestorsThatExchangeTheirNamesFirst`.

**Cost.** Ingestors that exchange their names wait for both backlogs.

**Why no generator reached it.** The random runs renamed no ingestor.
`RandomIngestorEditsTest` now exchanges their names.
