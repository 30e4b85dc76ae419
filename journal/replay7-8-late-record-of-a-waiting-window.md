# replay7-8: a replay emitted a record as late that the live window had counted

An independent test of replays ran random pipelines with a keyed relay, a `window` and a total. Some replays ended with `exact: true` and other totals than the live graph's.
In the reproduced run, the replay delivered a `/late` row that the live graph never had, and a key's count of rows was higher by one.

Cause: A window with several inputs, or behind a keyed relay, stays open until the slowest input has been read up to the record that passed it. Until then it accepts older records.
The replay has no lag, so it closes the window at once, and those records are late. The edits of the total in those pipelines are not needed to show it.

Fix: No log stores the lag. `WindowParts` refuses the replay, before any effect, if such a window emits a late record in the range or before a later state.

Test: `ReplayHistoryTest.refusesALateRecordOfAWindowThatWaitedForAnotherInput`, in which a pause causes the lag.

Cost: The refusal also applies if the record was late in the live graph too. `--allow-partial` runs the replay.

Still open, from reading the code: The check omits sessions and windows with `correctFor`.

Generator: The `replays` run did not find it, because it needs an out-of-order record within the lag of another partition. That gap is open.
