# The console sent `allowReorder` to servers of 0.2.0

A review of the console found it before its release. Behind a load balancer during a rolling upgrade, a change can reach a server of 0.2.0, which rejects unknown properties.

**Cause.** The editor sent `allowReorder` with every change, also with the value false.

**Fix.** It sends the property only if the override is checked. A server of 0.2.0 still rejects such a change.

**Test.** "omits allowReorder, which release 0.2.0 rejects, unless the override is checked" in `accuracy.test.js`. `browser.test.js` checks the override.

**Cost.** None.
