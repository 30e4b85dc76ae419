# history-92: the rest of a split window was complete in another junction

**Found by** an independent test of the fix of history-80, which does not cause it.

**How it shows.** A change replaces a window's junction, or moves the step to another. The sink gets one part of an interval with `partial: true`, and the rest with `partial: false`.
So it did after a removal of the step, a rename and its return.

**Cause.** Only the same junction, or the same id in a later change, counted as following a former window.

**Fix.** So does a window that a change adds while it discards one with the same id, or with a common ingestor and destination (`WindowSuccessors`). Former windows follow renames.

**Cost.** Such a change is planned twice, and the first windows of every key in the new junction are partial.

**Tests.** `WindowCompletenessTest.marksTheRestOfASplitWindowAsPartialInAnotherJunctionOfItsSink`, `marksTheRestOfASplitWindowAsPartialInARenamedJunction` and `marksTheRestOfASplitWindowAsPartialInAJunctionOfALaterChange`.

## An ingestor that returns under another name

A new ingestor counted as having had records only if the same change deleted one, or if it had a deleted one's name. Added by a later change under another name, it gave complete windows beside the parts of its predecessor.

**Fix.** It also counts if a deleted ingestor that fed windows within a day was in its pipeline, or had one of its sinks (`FormerWindows`). Its first barrier carries that.

**Test.** `marksTheRestOfASplitWindowAsPartialBehindALaterIngestorOfItsPipelineOrSink`. The generators delete and add an ingestor in one change.

**Cost.** A backfill into such an ingestor is partial. In another pipeline, the `sink` must be written the same way.

**Open.** The doubt about a moved key ends `maxClockSkew` after the change, by the new window's own value. A former window with a larger value can have had later records.
The planner could store the largest former value in each barrier, but the window may have been deleted any number of changes earlier. That was not built, and [guarantees](../docs/guarantees.md#rules) states the assumption.
`completesNoWindowThatAFormerOneWithALargerSkewHasHad` is an expected failure.
