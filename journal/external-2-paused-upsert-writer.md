# external-2: a paused server overwrote newer upserted rows

**Found by** an independent test of the connectors.

**Symptom.** A server resumed in the middle of a batch, and 20 of 20 rows went from 300 back to 200 for good.

**Cause.** Behind a keyed relay or a `sort`, every record replaced its row, and the lease was checked only before a batch began.

**Fix.** An upsert or a correction checks the lease again while it holds its row locks, and otherwise rolls back. `UpsertOrder` states the rule once, for live records, replays and the rows of one batch.

**Test.** `PostgresUpsertTest.commitsNothingAfterItsLeaseHasEnded`.

**Cost.** One more query for each batch of versions or of a replay. At first it ran for every batch, with regular expressions, and an independent test measured upserts as 2 to 5 times slower (values5-7).

**Untested lead.** A lease can overlap its successor for up to 1 s. Behind a `sort` or keyed relay, a server that is replaced and resumes within that time could still commit.
