# replay5-9: an edit in the junction of a window refused later repairs

In an independent test of the fixes of replays, a filter before a `window` was edited, and every later repair of the state behind it was refused.

Cause: The hash in `WindowFormat` covers the whole junction, so `FormerFlows.planFlow` saw another layout.

Fix: The former junction takes the current hash if the window, its fields and all later steps up to the last state are the same. An edit before a `resample` without `correctFor` is still refused.

Test: `ReplayHistoryTest.repeatsAnEarlierFilterInTheJunctionOfAWindow`.

Cost: None known.

Generator: `ReplayGraph` edits prices only upstream of all state.
