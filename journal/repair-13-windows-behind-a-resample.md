# repair-13: a replay doubled a window behind a `resample` or `deduplicate`

An independent test of the repair commands replayed reads that a bad filter had dropped before a `resample` and a `window`. The sink had 40,000 instead of 20,000.

Cause: The live graph emitted the intervals after the revert's split, and the replay before it. Parts were compared only within one split.

Fix: A pass before the deliveries pairs each delivered part that lacks a correction with the nearest correction that lacks a delivered part (`MovedParts`). A part that is left over refuses the replay, as all did in the first attempt. Taking the ids in the order of the parts failed: a correction then took the id of a later part that was still open.

Test: `ReplayHistoryTest.correctsIntervalsThatTheBadChangeMovedAcrossASplit`, `refusesAWindowThatHasTheDuplicateOfADroppedRecord`.

Cost: Such a replay runs to the present, and evaluates its records once more.

Generator: `ReplayRun` has no job with a plain window behind those steps. That gap remains.
