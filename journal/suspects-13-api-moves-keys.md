# suspects-13: the API moves keys without their state

An independent test of the documented limits raised and lowered a canary route between two stateful junctions through `POST /v1/changes`. 12,000 Wh
were billed for 10,000.

**Cause.** The plan only listed `keyMoves`. `apply` and the console acted on them; the API, `revert` and `rollback` did not.

**Fix.** The leader refuses such a change, also in a dry run, unless it has `allowKeyMoves`. The commands and the console plan with that property, so
that they can show the moves, and commit with it only after `--force` or the override. The revert of a guard is not refused, because the bad change
would then stay.

**Test.** `StatefulCanaryTest`, whose revert now needs `--force`.

**Cost.** A program that moves keys through the API must add the property. The commands of 0.4.0 cannot send it.

**Why no generator reached it.** The oracles keep state for each junction, as the product does, so a moved key is no violation for them.
