# io12-7: a negative fractional sum of durations fails with a `dyn` operand

**Found by** an independent test of the fix of io11-1. `string(dyn(time - previous) - duration('15m'))` makes a dead letter.

**Cause.** `ExpressionChecker` replaces cel-java's `+` and `-` only if both static types are durations.

**Not tried.** The replacement would have to dispatch on the values' types, for every overload of the two operators.

**Expected failure.** `ExpressionTest.subtractsADynamicDuration`.
