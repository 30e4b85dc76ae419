# admin-7: a restored `deduplicate` passed another copy under an untagged id

**Found by** an independent test of the restore. Behind a `deduplicate` whose `fields` lacked the key, 2,600 of 16,000 ids had two totals.

**Cause.** One ingestor counted as ordered, although the order of its partitions decides which copy passes.

**Fix.** The step tags its outputs as a `state` does, and also over several partitions unless it compares the key. The manual says to reconcile such a sink by the `fields`.

**Tests.** `RestoreContextTest.tagsAnOutputThatDependsOnTheOrderOfPartitions`.

**Cost.** More tagged ids.

**Why no generator reached it.** The restore run has such a step, but no two of its keys share a value. Its checker now accepts a tag there.
