# browser-15: the dead letters of a renamed node could not be reached

**Found by** an independent test of the console.

**Cause.** Letters stay under the name that wrote them, and only nodes of the graph had a page.

**Fix.** Any name with letters has the tab, and a node links to its former names.

**Tests.** "reaches the dead letters of a renamed node" in `console/test/dead-letters.test.js`.

**Cost.** None.

**Why no generator reached it.** The console has only scripted tests, and none took these steps.
