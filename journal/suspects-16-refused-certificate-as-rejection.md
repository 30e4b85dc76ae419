# suspects-16: nginx's 400 for a client certificate made dead letters of valid records

**Found by** an independent test of the connectors.

**Symptom.** 500 of 500 records became dead letters.

**Cause.** Every 400 counted as a rejection of its records.

**Fix.** The pages with which nginx, Apache and Go refuse a certificate or plain HTTP count as failures, and are retried. A limit on consecutive rejections was rejected, because a run of invalid records would then stop an emitter under `deadLetter` for good.

**Test.** `HttpSinkTest.rejectsNoRecordAfterARefusalOfTheCertificate`.

**Cost.** None.

**Why no generator reached it.** No test had a proxy before the sink.

**Remaining.** A custom error page with status 400 still counts as a rejection.
