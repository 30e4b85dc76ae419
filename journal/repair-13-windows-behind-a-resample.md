# repair-13: a replay doubled a window behind a `resample` or `deduplicate`

An independent test of the repair commands replayed reads that a bad filter had dropped before a `resample` and a `window`. The sink had 40,000 instead of 20,000.

Cause: The live graph emitted the intervals after the revert's split, and the replay before it. Parts were compared only within one split.

Fix: `WindowParts` compares them across splits, and compares the open windows too, in the pass that delivers nothing. A delivered part without a correction refuses the replay. Making it exact would need the retraction of that part, which no sink has.

Test: `ReplayHistoryTest.refusesIntervalsThatTheBadChangeMovedAcrossASplit`, `refusesAWindowThatHasTheDuplicateOfADroppedRecord`.

Cost: A replay through a `deduplicate` and a `window` runs to the present.

Generator: `ReplayRun` has no job with a plain window behind those steps. That gap remains.
