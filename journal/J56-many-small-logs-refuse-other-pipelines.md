# J56: a pipeline with many partitions got the requests of others refused

**Found by** a review of [K20](K20-shared-write-ahead-log.md).

**Symptom.** With 64 busy logs of one pipeline, a quiet pipeline's log on the same server became full.

**Cause.** The first limits on unsynced bytes and on the write-ahead log counted each log alone. None of the 64 reached its sixteenth, so all went on to the second limit, which refuses every log.

**Fix.** Entries are also charged to their pipeline. At the first limit, all logs of a pipeline with more than half of that limit wait.

**Test.** `ReplicationTest.refusesOnlyThePipelineWhoseManyLogsOverloadTheDisk`.

**Cost.** Two map updates for each entry.

**What remains by design.** The second limit protects the heap and the disk, and refuses before any effect. It is still reached if many pipelines together exceed the disk's rate, or for one sync by an entry above
the margin of 32 MiB. A log that exceeds `maxBacklog` while a `sort` holds rows does so because refusing its entries would stop the input that releases them.

**Why no generator reached it.** The test of K20 had one busy log.
