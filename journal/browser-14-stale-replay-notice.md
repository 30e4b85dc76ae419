# browser-14: "Replayed and purged" stood beside newer dead letters

**Found by** an independent test of the console.

**Cause.** The notice had no time, and stayed.

**Fix.** It has its time, and says that the listed letters are newer.

**Tests.** "does not let the outcome of a replay describe later dead letters" in `console/test/dead-letters.test.js`.

**Cost.** None.

**Why no generator reached it.** The console has only scripted tests, and none took these steps.
