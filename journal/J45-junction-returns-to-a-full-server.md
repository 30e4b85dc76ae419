# J45: a junction returned to a server on which its state did not fit

**Found by** a review of [review-2](review-2-primary-without-memory.md).

**Symptom.** After each election, and every 30 minutes, a pinned junction moved back to that server, failed to load its state, and moved away again.

**Cause.** Only the leader knew of the shortage, in memory and with an expiry.

**Fix.** The replica that failed keeps the fact, and its primary reports it to every leader. It ends once that server has more free memory, holds the state as a standby, or restarts.
Keeping primaries off every standby that has discarded its state was rejected: a primary may use more memory than a standby, so `admin move` would have stopped working for such a server.

**Test.** `StateLimitTest.aJunctionReturnsToItsPinnedServerOnlyOnceItFitsThere`.

**Cost.** Two fields in messages. The replica checks its memory at a commit, so an idle junction stays away until its next entry.

**Why no generator reached it.** No checker counts the moves of a primary, and each of these delayed only a junction that was short of memory.
