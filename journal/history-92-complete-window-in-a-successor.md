# history-92: the rest of a split window was complete in another junction

**Found by** an independent test of the fix of history-80, which does not cause it.

**How it shows.** A change replaces a window's junction, or moves the step to another. The sink gets one part of an interval with `partial: true`, and the rest with `partial: false`.
So it did after a removal of the step, a rename and its return.

**Cause.** Only the same junction, or the same id in a later change, counted as following a former window.

**Fix.** So does a window that a change adds while it discards one with the same id, or with a common ingestor and destination (`WindowSuccessors`). Former windows follow renames.

**Cost.** Such a change is planned twice, and the first windows of every key in the new junction are partial.

**Open.** A window that a later change adds under another id is not related to the former one, because the history has no destinations of a discarded window. No fix was attempted.

**Tests.** `WindowCompletenessTest.marksTheRestOfASplitWindowAsPartialInAnotherJunctionOfItsSink` and `marksTheRestOfASplitWindowAsPartialInARenamedJunction`.
Expected failure: `marksTheRestOfASplitWindowAsPartialInAJunctionOfALaterChange`.
