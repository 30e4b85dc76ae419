# Replays that are still refused

Each is refused before any effect, because no log or history has the facts. [The manual](../docs/replay.md#exact-replays) lists all refusals.

| Id | Trigger | What is missing | Test of the refusal |
| --- | --- | --- | --- |
| repair-7 | A discard at a junction that is not paused, or behind a `window`, `sort` or keyed relay | The record at which each lane learned of the discard | `ReplayHistoryTest.refusesToUndoTheDiscardOfARunningJunction` |
| repair-8 | An edit of the path has left the history | The former definitions | `ReplayHistoryTest.rebuildsAStateThatIsOlderThanTheHistoryUnlessAnEditHasExpired` |
| repair-13 | A window has more delivered parts than corrected ones | A retraction, which no sink has | `RebuiltStateTest.isRefusedIfADeliveredPartRemainsBesideItsCorrection`, for an idle timeout |
| repair-19 | The report of a split's positions is lost, or the other ingestor passes a keyed relay | The positions. A report that a successor repeats from the junction's log is not built | `ReplayHistoryTest.refusesASplitWithoutTheBarrierOfAnIngestor` |
| replay7-3 | Behind a `window` or `sort`, two rows of a key are almost `expireAfter` apart | The exact time of the emission | `ReplayHistoryTest.refusesAnIdleRowNearTheExpiryOfItsKey` |
| replay7-7 | `idleTimeout` divides a window with several inputs or behind a keyed relay | The progress of the slowest input | `ReplayHistoryTest.refusesToDivideAWindowThatWaitedForAnotherInput` |
| replay7-8 | A record is late for a window with several inputs or behind a keyed relay | The progress of the slowest input | `ReplayHistoryTest.refusesALateRecordOfAWindowThatWaitedForAnotherInput` |
