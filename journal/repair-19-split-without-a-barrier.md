# repair-19: a replay counted the windows of a second ingestor twice

An independent test of the repair commands edited a filter behind one of two ingestors of a `window`. The replay doubled the other ingestor's sum.

Cause: That ingestor has no barrier, so no log stores between which of its records the split fell. The replay guessed from the change's time.

Fix: `HistoryCheck` ([the rule](repair-exactness-rule.md)) refuses such a split if the ingestor has records. Storing each input's position at a split is not built: the junction's log is released, so the positions would have to reach the control plane.

Test: `ReplayHistoryTest.refusesASplitWithoutTheBarrierOfAnIngestor`.

Cost: Such a change has an exact replay only if it and its fix keep the windows.

Generator: `ReplayRun` had both ingestors behind the edited junction. It now has one outside, except with splits.
