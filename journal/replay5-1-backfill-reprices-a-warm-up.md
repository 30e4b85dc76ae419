# replay5-1: a backfill made the next repair reprice old records

In an independent test of the fixes of replays, a new emitter was backfilled after a correct change of a price. The next repair installed 20,040 instead of 10,040.

Cause: `HistoryCheck.isAppliedTo` took any finished replay through a junction as the source of its state.

Fix: A replay counts only if it installed the state or went to the same emitter.

Test: `ReplayHistoryTest.ignoresTheBackfillOfAnotherEmitter`.

Cost: A replay to another emitter no longer lifts the refusal for a discarded backlog.

Generator: `ReplayRun` does not backfill a new emitter.
