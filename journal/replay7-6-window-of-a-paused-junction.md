# replay7-6: the warm-up gave the window of a paused junction an earlier price

An independent test of replays changed a price while the `window` before it was paused for longer than `idleTimeout`. A later repair gave 10,040 instead of 20,040, with `exact: true`.

Cause: The warm-up assumed a heartbeat within two intervals of each idle timeout, but a paused junction requests none.

Fix: Before the range, `IdleRowEmitter.getProgressNanos` takes the time from the last entry with records, or heartbeat.

An entry of another partition during the pause would hide it. So `findHeartbeatEndNanos` also finds a partition without heartbeats, and the replay is refused if a window became idle after those ended.
A first version allowed two further heartbeat intervals, and so missed a window that became idle just after the pause began. The bound is now the last entry itself.

Test: `ReplayHistoryTest.repricesAWindowThatBecameIdleWhileItsJunctionWasPaused`, `keepsThePriceOfAPausedWindowIfAnotherIngestorSent`, `keepsThePriceOfAWindowThatBecameIdleJustAfterAPause`.

If the junction has reported its windows, the replay first emits only those that were idle when all partitions last had an entry. If it then holds as many as the junction did, it is exact. The three tests require the right rows.

Cost: That refusal where the numbers differ, which an unavailable or disconnected partition can cause too.

Generator: `ReplayGraph` has no idle key before later state. That gap is open.
