# history-111: moving a key around a `sort` while its emitter left a shared sink lost the held records

**Found by** an independent test of the fix of [history-101](history-101-redirect-splits-a-sort.md), which caused it.

**Cause.** The path around the `sort` stayed at the former address, which the planner no longer examined.

**Fix.** It examines the former addresses again whenever the change also edits a selection through the `sort` (`WindowBypasses.editsSortedSelection`). Such a change splits.

**Test.** `WindowEffectsTest.splitsASortWhoseFilterChangesWhileItsEmitterLeavesASharedSink`.
