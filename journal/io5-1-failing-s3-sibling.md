# io5-1: an S3 outage stopped a healthy S3 emitter of the same pipeline

**Found by** an independent test of the connectors.

**Symptom.** The healthy emitter wrote no object until the other endpoint returned.

**Cause.** The failing sink retried with a buffer that was charged to the pipeline's healthy account.

**Fix.** It ends its session when another sink of that account waits, and its next buffer is charged to the failing account.

**Test.** `S3UploadTest.writesABacklogWhileAnotherEmitterFails`.

**Cost.** The failing sink encodes its objects again, under new names.

**Why no generator reached it.** No test had two S3 emitters with backlogs near the budget.
