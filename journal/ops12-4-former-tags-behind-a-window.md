# ops12-4: a replay behind a window missed the points of former `tags`

**Found by** an independent test of replays.

**Symptom.** After a reverted edit of `tags`, each window was in two series, and the replay had `exact: true`.

**Cause.** `SurplusHeldOutputs` identified the former outputs by the current `tags`.

**Fix.** It uses those of each output's revision, as `SurplusOutputs` does.

**Test.** `ReplayOutputsTest.countsThePointsOfFormerTagsBehindAWindow`.
