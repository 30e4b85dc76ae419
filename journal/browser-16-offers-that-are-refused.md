# browser-16: the console offered what the cluster always refuses

**Found by** an independent test of the console.

**Cause.** It checked only the node's own pipeline, and the tabs checked nothing.

**Fix.** A replay of letters is offered only if the token may edit everything downstream and nothing there is stateful; otherwise the page gives the cause. Tabs that the token may not read are left out.

**Tests.** "offers only what the cluster allows" in `console/test/dead-letters.test.js`.

**Cost.** None.

**Why no generator reached it.** The console has only scripted tests, and none took these steps.
