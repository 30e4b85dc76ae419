# replay5-3: the warm-up repriced a window that a split or `idleTimeout` emitted

An independent test of the fixes of replays changed a price behind a `window`. A later repair gave 20,040 instead of 10,040, with `exact: true`.

Cause: A boundary released rows through the current steps, and an idle window left with its key's next record.

Fix: By [the rule of the warm-up](replay-warm-up-rule.md), a window passes the version of its emission, and idle windows leave before an edit behind them.

Test: `ReplayHistoryTest.keepsThePriceOfAWindowThatASplitReleasedInTheWarmUp`, `keepsThePriceOfAnIdleWindow`.

Cost: A replay is refused if a window became idle within two heartbeat intervals before such an edit. Each such edit costs a sweep of the keys.

Generator: `ReplayGraph` edited only upstream of all state. `EditedTotal` now edits prices behind a kept `window`. It has no splits or idle keys there.
