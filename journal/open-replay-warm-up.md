# Replays that are still refused

Each is refused before any effect, because no log or history has the facts. [The manual](../docs/replay.md#exact-replays) lists all refusals.
Each test of an id in the README ends with the expected failure.

| Id | Trigger | What is missing | Test of the refusal |
| --- | --- | --- | --- |
| repair-7 | A discard at a junction that is not paused, or behind a `window`, `sort` or keyed relay | The record at which each lane learned of the discard | `ReplayHistoryTest.refusesToUndoTheDiscardOfARunningJunction` |
| repair-8 | An edit of the path has left the history | The former definitions | `ReplayHistoryTest.rebuildsAStateThatIsOlderThanTheHistoryUnlessAnEditHasExpired` |
| repair-13 | A window has more delivered parts than corrected ones | A retraction, which no sink has | `ReplayTimingTest.replacesBothPartsOfAWindowThatOnlyTheBadChangeDivided` |
| repair-19 | The report of a split's positions is lost, or the other ingestor passes a keyed relay | The positions. A report that a successor repeats from the junction's log is not built | `ReplayHistoryTest.refusesASplitWithoutTheBarrierOfAnIngestor` |
| replay7-3 | Behind a `window` or `sort`, two rows of a key are almost `expireAfter` apart | The exact time of the emission | `ReplayHistoryTest.refusesAnIdleRowNearTheExpiryOfItsKey` |
| replay7-7 | `idleTimeout` divides a window with several inputs or behind a keyed relay | The progress of the slowest input | `ReplayHistoryTest.refusesToDivideAWindowThatWaitedForAnotherInput` |
| replay7-8 | A record is late for a window with several inputs or behind a keyed relay | The progress of the slowest input | `ReplayHistoryTest.refusesALateRecordOfAWindowThatWaitedForAnotherInput` |
| replay5-9 | The state has records of an ingestor that has been renamed | Nothing while they are retained, but the warm-up reads only the current ingestors. That is not built | `ReplayHistoryTest.warmsUpWithTheRecordsOfARenamedIngestor` |
| sorts7-7 | A change split a window without draining a `sort` before it | The parts that the held records formed | `ReplayHistoryTest.correctsAWindowBehindAnObservedSort` |
| ops9-1, replay10-5 | The time of a released row decides a later `expireAfter` or `within` | That time. A report of it from the junction is not built | `ReplayTimingTest.keepsTheCountBehindASplitPartWhoseTimeDecidesAnExpiry`, `keepsTheWindowBehindASplitPartWhoseTimeDecidesADuplicate` |
| ops9-5 | A record is too old for a `sort` with several inputs | The progress of the slowest input | `ReplayHistoryTest.refusesARecordThatIsTooOldForASortThatWaitedForAnotherInput` |
| ops9-6 | Released rows of different keys are duplicates | The order of the release | `ReplayHistoryTest.refusesDuplicatesAmongTheWindowsOfASplit` |
| replay10-8 | The report of an edit behind a window with several inputs is lost | Which windows waited | `ReplayTimingTest.correctsAWindowThatWaitedFromBeforeTheRangeWithoutAReport` |
| J12 | The first records of a `resample` without `expireAfter` have left the retention | Those records | `ReplayHistoryTest.correctsAResampleWhoseFirstRecordsHaveLeftTheRetention` |
