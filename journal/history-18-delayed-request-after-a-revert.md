# history-18: a delayed request was stored again in a restored ingestor

Found by an independent test of recorded histories.

**Symptom.** A paused server held request 1 while its source continued to 40 elsewhere, and the ingestor was deleted and put
again. Reading 1 then arrived under a second id.

**Cause.** A sequence below the 32 inherited receipts looks exactly like a producer that restarts, which the protocol allows.

**Fix.** Only a producer that restarts is still there to repeat its request. So the partition refuses such a request with
backpressure, and accepts the same one about a second later (`SequenceRestarts`). Refusing it for good would have withdrawn
the documented restart.

**Cost.** One 429 for such a producer. The partition still cannot recognize a delayed request that arrives twice, a second
apart, or after its producer has restarted, or whose producer's receipts were shortened for lack of memory. That would need a
receipt for every request.

**Test.** `DeletedIngestorTest.acceptsASequenceBelowTheInheritedReceiptsOnlyIfItsSourceRepeatsIt`.
`refusesADelayedRequestAfterItsProducerHasRestarted` is an expected failure.
