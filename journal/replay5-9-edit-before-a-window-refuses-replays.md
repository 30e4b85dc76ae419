# replay5-9: one harmless edit refused later repairs

An independent test of the fixes of replays edited a filter before a `window` or a `resample`, and every later repair was refused. So it was after a replay with `--from-time`.

Cause: The hash in `WindowFormat` covers the whole junction. The ids after an installation were derived as if all records had had the same steps. A period could have only one version.

Fix: By [the rule of the warm-up](replay-warm-up-rule.md), a former window takes the current encoding, an installation stores its versions in its `RepairEvent`, and a version can start at a time.

Test: `ReplayHistoryTest.repeatsAnEarlierFilterInTheJunctionOfAWindow`, `repeatsAnEarlierFilterBeforeAResampleInTwoRepairs`, `repeatsAnEarlierReplayThatStartedAtATime`, `repeatsAVariableThatWasRemovedBeforeTheRange`.

Cost: Those versions count towards the size of the history.

Generator: `ReplayGraph` had no forward fix before a `resample`. It now has.
