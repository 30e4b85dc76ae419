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

## A former window with a larger `maxClockSkew`

The doubt about a moved key ended `maxClockSkew` after the change, by the new window's own value. A former window with a larger value can have had later records.

**Fix.** At the commit, the leader finds the windows of this and the retained changes that can have lost keys to the junction. The barrier carries by how much their skew outlasts its own (`FormerSkews`).

**Rejected.** The largest value among all windows of the ingestor. A daily window with a skew of a day would then make its sibling's new keys partial for a day after each change upstream.

**Test.** `completesNoWindowThatAFormerOneWithALargerSkewHasHad`, also for a window that an earlier change deleted.

**Cost.** A change of a window scans the retained plans. A window of another pipeline counts only if it shared an ingestor.
