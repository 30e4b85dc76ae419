# replay7-6: the warm-up gave the window of a paused junction an earlier price

An independent test of replays changed a price while the `window` before it was paused for longer than `idleTimeout`. A later repair gave 10,040 instead of 20,040, with `exact: true`.

Cause: The warm-up assumed a heartbeat within two intervals of each idle timeout, but a paused junction requests none.

Fix: Before the range, `IdleRowEmitter.getProgressNanos` takes the time from the last entry with records, or heartbeat.

Test: `ReplayHistoryTest.repricesAWindowThatBecameIdleWhileItsJunctionWasPaused`.

Still open: That time is one for all partitions, so an entry of another partition during the pause hides it. The expected failure is `repricesTheWindowOfAPausedJunctionWhileAnotherIngestorSends`.
The minimum over the partitions does not work: one without open windows gets no heartbeats, so ordinary replays would be refused. It needs a sweep for each partition, which is not built.
The time of the entries is also unused for records that an earlier replay has covered, because its rows caused no heartbeats.

Generator: `ReplayGraph` has no idle key before later state. That gap is open.
