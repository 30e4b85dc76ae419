# steps7-2, steps7-3: two gaps in how `send` follows a rename

**Found by** an independent test of that fix.

**Symptom.** After a rollback past two renames, `send` skipped 100 of 200 rows for one ingestor. A `send` that was upgraded after a rename repeated its file.

**Cause.** The renames of one change were applied one after the other, so the second read what the first had written. The `send` of 0.4.0 keeps saving under the bare id, which came last in the lineage.

**Fix.** All renames read the lineages from before the change. A checkpoint of 0.4.0 under the bare id wins if it is the latest, unless another ingestor was renamed from that id: it could then be that one's, and skip rows.

**Test.** `LineageTableTest` and `SenderTest.continuesWhatAnEarlierReleaseSentAfterARename`.
