# browser-17: one failed request left the dead letters unloaded

**Found by** an independent test of the console.

**Cause.** A section was requested again only when its version changed.

**Fix.** Every section repeats a failed request with the next poll, and repairs are offered only for loaded letters.

**Tests.** "loads the dead letters again after a failure, and offers no repair meanwhile" in `console/test/dead-letters.test.js`.

**Cost.** None.

**Why no generator reached it.** The console has only scripted tests, and none took these steps.
