# console-14: the console showed empty or stale data as current

**Found by** an independent test of the console.

**How it showed.** Without a leader it counted 0 pipelines and no changes, and linked to dead servers. A revoked token's dialog and draft
remained for the next user. While History loaded, the previous filter's changes and Revert button stayed.

**Cause.** Initial values were drawn as results, and nothing tied loaded data to its token or its route.

**Fix.** The pages say what has not been loaded, and link only to servers that were last seen up. History draws only what it has loaded for the current
route. A refused token reloads the page.

**Cost.** A draft is lost when its token is revoked.

**Test.** In `accuracy.test.js`: "shows no change of the previous filter…", "leaves no draft or dialog…" and "states no counts without a leader…".
