# core12-3: a window was complete after its key had left a sibling in an earlier change

An independent test of the fix of [history-92](history-92-complete-window-in-a-successor.md) removed a key from one window's filter, and added it to a sibling's in the next change. The key's clock was ahead by more than the sibling's `maxClockSkew`. The sink got two outputs for one interval, the second with `partial: false`.

**Cause.** `FormerSkews` counted a window that shares the ingestor only if the same change had concerned it.

**Fix.** If a junction gains records, the windows of the retained changes count as those of its own change do.

**Test.** `WindowCompletenessTest.completesNoWindowThatASiblingWithALargerSkewHasLostInAnEarlierChange`.

**Cost.** New keys are also partial until the sibling's `maxClockSkew` has passed since its change, if that change moved no key.
