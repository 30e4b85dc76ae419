# suspects-16: nginx's 400 for a client certificate made dead letters of valid records

**Found by** an independent test of the connectors.

**Symptom.** 500 of 500 records became dead letters.

**Cause.** Every 400 counted as a rejection of its records.

**Fix.** The pages with which nginx, Apache and Go refuse a certificate or plain HTTP count as failures, and are retried. A limit on consecutive rejections was rejected, because a run of invalid records would then stop an emitter under `deadLetter` for good.

**Test.** `HttpSinkTest.rejectsNoRecordAfterARefusalOfTheCertificate`.

**Cost.** None.

**Why no generator reached it.** No test had a proxy before the sink.

**Second fix.** A custom error page still counted as a rejection. Before an HTML page with status 400 makes a dead letter, the lane now sends `OPTIONS` without records. If that gets the same page,
the records are not the cause, and it waits. Probing every 400 was rejected: a handler that ignores the method and answers `bad request` to an empty body would stop the emitter at its first invalid record.
The tests are `rejectsNoRecordWhileAProxyAnswersEveryRequestWithItsOwnPage` and the one after it. Each such dead letter costs two more requests.

**What cannot be detected.** A refusal that is not HTML, or that differs in each answer, is what such a handler sends too. Its records become dead letters, which can be replayed.
