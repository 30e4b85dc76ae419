# replay5-7: an edit of another ingestor's path hid the former steps from the warm-up

In an independent test of the fixes of replays, a kept window of two ingestors got 20,020 instead of 10,020 after a forward fix.

Cause: The ingestor lacked the barrier of that edit, so its records had the revision of a period beyond the window's horizon, which has no former flow.

Fix: As for replay5-8. The window's boundary shows the later revision. Before a `deduplicate`, only a record of the other ingestor does, and a case without one was not tested.

Test: `ReplayHistoryTest.keepsTheStepsThatAReplayGaveAnIngestorWithoutItsBarrier` covers the rule. This case has no test in the project, since it needs records within an `idleTimeout` of seconds. The independent test now passes.

Cost: As for replay5-8.

Generator: No seed of `ReplayRun` showed it; the reason was not examined.
