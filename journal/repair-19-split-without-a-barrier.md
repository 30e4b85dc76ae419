# repair-19: a replay counted the windows of a second ingestor twice

An independent test of the repair commands edited a filter behind one of two ingestors of a `window`. The replay doubled the other ingestor's sum.

Cause: That ingestor has no barrier, so no log stores between which of its records the split fell. The replay guessed from the change's time.

Fix: if that ingestor has no record in the range and unchanged steps, the replay omits its windows, and `SharedKeyCheck` verifies first that it shares no key. Otherwise [the rule](repair-exactness-rule.md) refuses the split. Storing each input's position at a split is not built: the junction's log is released, so the positions would have to reach the control plane.

Test: `ReplayHistoryTest.omitsTheWindowsOfAnIngestorWithoutABarrierAndWithItsOwnKeys`, `ReplayHistoryTest.refusesASplitWithoutTheBarrierOfAnIngestor`.

Cost: With shared keys, such a change has an exact replay only if it and its fix keep the windows.

Generator: `ReplayRun` had both ingestors behind the edited junction. It now has one outside, except for a window behind installed state.
