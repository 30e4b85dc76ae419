# admin-6: a restored `state` reused ids for other totals

**Found by** an independent test of the restore. A second ingestor had been connected behind a backlog, and 14,250 of 40,000 ids had two contents.

**Cause.** The tag depended on the other ingestors' watermark, which omits one that was connected after the record. Only a window waits for that.

**Fix.** The task tags from the first entry at which another ingestor has a lane that need not wait for it.
A change that the original commits after the cut can still alter its outputs for the same backlog. No backup can know of it.

**Tests.** `RestoreContextTest.tagsAnOutputThatDependsOnTheOrderOfPartitions` covers the step, and no test in the repository covers the task's decision.

**Cost.** More tagged ids.

**Why no generator reached it.** The restore run has one ingestor for each key.
