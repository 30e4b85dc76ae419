# core5-1: `resume` misses a node that was replaced and then renamed during its pause

An independent test of the core paused a junction, replaced it, renamed it and resumed it. All 600 readings stayed undelivered until a `resume` of the
former name.

**Cause.** The replaced node shares the pause, but kept the old id.

**Fix.** A rename also gives the paused nodes of that id the new one (`SharedSettings.renamePausedNodes`).

**Test.** `RenamedNodeTest.resumesTheBacklogOfANodeThatWasReplacedDuringThePause`.

**Cost.** None. A replaced node that is not paused keeps its id.

**Why no generator reached it.** The stream runs do not combine pauses with renames.
