# core12-3: a window was complete after its key had left a sibling in an earlier change

An independent test of the fix of [history-92](history-92-complete-window-in-a-successor.md) removed a key from one window's filter, and added it to a sibling's in the next change. The key's clock was ahead by more than the sibling's `maxClockSkew`. The sink got two outputs for one interval, the second with `partial: false`.

**Cause.** `FormerSkews` counted a window that shares the ingestor only if the same change had concerned it.

**Fix.** If a junction gains records, the windows of the retained changes count as those of its own change do.

**Test.** `WindowCompletenessTest.completesNoWindowThatASiblingWithALargerSkewHasLostInAnEarlierChange`.

**A regression.** A test of that fix (last13-2) showed that any earlier edit of the sibling made all windows partial for its `maxClockSkew`. An earlier change now counts only if the planner found that it can move the sibling's keys
(`completesAWindowBesideASiblingWhoseEarlierEditHasMovedNoKey`). By reading, that misses a change which can only remove records, or which the sibling got as its ingestor's only window. That stays open, without a test.

**Cost.** Windows are partial until the sibling's `maxClockSkew` has passed since an edit of its filters, also if that edit moved none of their keys.
