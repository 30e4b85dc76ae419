# replay5-4: the warm-up counted a dead letter

An independent test of the fixes of replays fixed a step that had failed behind a `state`. A later repair installed 1,004 instead of 4.

Cause: `hashStateLogic` ended at the last stateful step, although later steps and routes decide whether an update is kept.

Fix: By [the rule of the warm-up](replay-warm-up-rule.md), it covers the whole junction.

Test: `ReplayHistoryTest.omitsADeadLetterFromTheWarmUp`.

Cost: More periods run former versions.

Generator: `ReplayGraph` edited only upstream of all state. `EditedTotal` now adds and removes a failing step.
