# restore5-1: after a return to the first site, `send` repeated what it had sent to the second

**Found by** an independent test of the fixes of restores. A total was 3,001 instead of 2,001.

**Cause.** A checkpoint was named after the cluster's id, which outlives its data. The first site's stale checkpoint won over the second's.

**Fix.** One rule: each history of the data has its own checkpoint and journal, which no other history changes. A history is named after its latest restore, and starts with a copy from its nearest ancestor.

**Test.** `SenderTest.continuesAfterAReturnToTheFirstCluster`.

**Cost.** The state directory keeps a checkpoint and a journal for each file and restore.

**Why no generator reached it.** `send` does not run in the simulator. `SenderTest.continuesAfterRandomRestores` now draws trees of backups, restores, cluster ids and tokens.
