# replay7-7: a replay divided a window that the live junction kept whole

An independent test of replays paused one input of a `window` while a key of the other was silent for longer than `idleTimeout`. The replay overwrote 1001 with 1000 and added a row of 1, with `exact: true`.

Cause: The live junction tests the idle timeout against its slowest input, whose progress no log stores. In a replay, no input lags.

Fix: `WindowParts` refuses a replay in which `idleTimeout` divides a window with several inputs or behind a keyed relay, unless that precedes the range and reaches no later state.

Test: `ReplayHistoryTest.refusesToDivideAWindowThatWaitedForAnotherInput`.

Cost: The refusal also applies if no input lagged.

Limit: The comparison evicts a window after the warm-up that the step needs, so it can miss parts that are further apart.

Generator: `ReplayGraph` has short idle timeouts only with `correctFor`. That gap is open.
