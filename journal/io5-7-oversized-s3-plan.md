# io5-7: S3 outages stopped an unrelated pipeline's Parquet emitter

**Found by** an independent test of the connectors.

**Symptom.** It wrote one object, and then none until the other endpoint returned.

**Cause.** A plan's request exceeded what was available by the encoder's fixed memory. It was never planned again, and no smaller user had to yield.

**Fix.** The size allows for the fixed memory. After a refusal, the sink finishes its uploads and waits only for the smallest plan.

**Test.** `S3UploadTest.writesABacklogWhileAnotherEmitterFails`.

**Cost.** One small object after each refusal.

**Why no generator reached it.** No test had two S3 emitters with backlogs near the budget.
