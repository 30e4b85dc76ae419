# replay7-5: the warm-up added an idle window to the total after a reset

An independent test of replays reset a total long after `idleTimeout` had emitted a window into it. A later repair gave 1,003 instead of 3, with `exact: true`.

Cause: Idle windows left early only before an edit of the steps. Before a reset, they stayed until their key's next record.

Fix: `IdleRowEmitter.passReset` emits the idle rows of every `window` and `sort` upstream before each reset, also in the range.

Test: `ReplayHistoryTest.omitsAnIdleRowFromTheStateAfterAReset`.

Cost: A replay is refused if a key became idle within two heartbeat intervals before a reset that precedes the range. Each reset costs two sweeps of the held keys.

Generator: `ReplayGraph` has no idle key before later state. That gap is open.
