# operator-55: concurrent uploads of large tables timed out

Found by an independent test of the operator's tools.

**Symptom.** Three of four uploads of 115 MiB got 503 with five control servers.

**Cause.** Since the fix of storage-4, the source hashed the whole file, under one lock, before each peer's first chunk. That
exceeded the peers' timeout.

**Fix.** The peer verifies its copy anyway, so the source verifies its file only when the same peer downloads it again.

**Cost.** A corrupt source file is deleted one attempt later.

**Test.** `TableServiceTest.repairCompletesIfEveryCopyOfATableIsCorrupt`, which now expects that further attempt.
