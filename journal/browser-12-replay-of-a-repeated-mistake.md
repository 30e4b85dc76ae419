# browser-12: the console offered a useless replay for a change that repeated a mistake

**Found by** an independent test of the console.

**Cause.** Any node that regained an earlier definition counted as an undo, also if the undone change was itself a revert.

**Fix.** A change undoes another only if it restores all of its nodes and that one was no undo. A change that its guard has reverted offers nothing. The exact removal of an added junction is still an undo.

**Tests.** "offers no replay for a change that repeats a mistake" in `console/test/dead-letters.test.js`.

**Cost.** None.

**Why no generator reached it.** The console has only scripted tests, and none took these steps.
