# last13-5: a replay named another ingestor's right window as surplus

**Found by** an independent test of the fix of [seeds-3b](seeds-3b-surplus-of-another-ingestor.md), in 5 of 10 equal pipelines. The replay's note advised deleting that window.

**Cause.** An ingestor outside the changes' scope keeps its revision, so its partitions had no end of the range. A window that began after the range counted as in it, and the replay had not always emitted it yet.

**Fix.** For windows, such a partition's range ends at the change `beforeRevision`.

**Test.** That test's script gave 0 of 10 afterwards. The suite has no test of it.
