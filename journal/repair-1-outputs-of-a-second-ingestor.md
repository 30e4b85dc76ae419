# repair-1: a replay left the totals of a second ingestor wrong

An independent test of the repair commands put a bad filter behind one of two ingestors of a `state`. After the replay, 100 of 200 totals stayed wrong, with `exact: true`.

Cause: `_revision` rises only in the ingestors that a change has in scope, and the range selected records by it.

Fix: Once the range has begun, every record of an ingestor that shares state and lacks the first barrier is in it. The same holds for a record that leaves a `sort` into later state, which was found by reading and has no test of its own.

Test: `ReplayHistoryTest.correctsTheTotalsOfAnIngestorOutsideTheChange`.

Cost: Those outputs are delivered again up to the present, also with `--before-revision`.

Generator: `ReplayRun` had both ingestors behind the edited junction. It now has one outside, but still with keys of its own, because the reference evaluator does not know the merge order.
