# core12-1: the drain of an empty `sort` stalled its flows for 3 s

An independent test of the fix of [core11-2](core11-2-split-after-pause-expires-state.md) removed a `sort` of two ingestors 20 s after its last release. The next record took over 3 s. No release had the bug.

**Cause.** The `sort` had deferred each key until its `maxHoldTime`, and `idleTimeout` released the records earlier. Heartbeats and cuts stop once nothing is held, so no sweep polled the keys, and the barrier took them for overdue rows.

**Fix.** A table without open windows has no deferred or missing keys (`StateTable.finishBatch`). A rollback restores them.

**Tests.** `OverdueRowsTest.drainsAnEmptySortWithoutDelay` and `DeferredKeysTest`.
