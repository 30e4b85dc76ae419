# flows10-2: a paused backlog saw state that had expired

An independent test of the flow fixes raised `expireAfter` or `within` while one feed was paused, and edited the junction again later. That feed's counts returned, and a `deduplicate` dropped its valid records. It was a regression of [state-36](state-36-paused-input-stops-others.md).

**Cause.** A table had one horizon. The healthy feed passed the second barrier first, and replaced the horizon that the backlog needed.

**Fix.** A horizon stays until every input has passed a later one (`ExpiryHorizons`). The further ones follow the first in the same entry, so a stored entry keeps its meaning.

**Test.** `PausedInputTest.keepsStateExpiredForABacklogThatSeveralBarriersFollow`.

**Cost.** 24 bytes for each table and barrier that an input has yet to pass.

**Why no generator reached it.** It needs disjoint keys, a raised expiry, and a pause that outlasts that expiry and two changes.
