# replay5-8: a second replay undid the first for another ingestor

In an independent test of the fixes of replays, a total fell from 12,020 to 11,030 at the second repair.

Cause: An ingestor outside the bad change keeps its `_revision`. The first replay gave its records in the range the current steps, but the next warm-up selected their steps by that older revision.

Fix: For an ingestor that shares state, `FormerFlows.findFlow` uses the latest revision that any record or boundary has shown, up to the ingestor's next barrier. A range starts by the same rule.

Test: `ReplayHistoryTest.keepsTheStepsThatAReplayGaveAnIngestorWithoutItsBarrier`.

Cost: The warm-up reads the history back to the first period with former steps.

Generator: No seed of `ReplayRun` showed it; the reason was not examined.
