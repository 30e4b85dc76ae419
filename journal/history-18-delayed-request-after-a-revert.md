# history-18: a delayed request was stored again in a restored ingestor

Found by an independent test of recorded histories.

**Symptom.** A paused server held request 1 while its source continued to 40 elsewhere, and the ingestor was deleted and put
again. Reading 1 then arrived under a second id.

**Cause.** A sequence below the 32 inherited receipts looks exactly like a producer that restarts, which the protocol allows.

**Fix.** Only a producer that restarts is still there to repeat its request. So the partition refuses such a request with
backpressure, and accepts the same one about a second later (`SequenceRestarts`). Refusing it for good would have withdrawn
the documented restart.

The check first ended with the producer's first accepted request. It now also covers each later sequence below the inherited receipts that jumps ahead.

**Cost.** One 429 for such a producer, and one more whenever its increment doubles.

**What remains.** A delayed request is accepted if it arrives twice, a second apart, if it has the next sequence of a restarted producer, or if
the producer's receipts were shortened for lack of memory. In each case the partition gets exactly the requests that a legitimate restart sends, which it must
accept. Only a receipt for every request ever made, or an epoch that sources send, could separate them.

**Tests.** In `DeletedIngestorTest`, `acceptsASequenceBelowTheInheritedReceiptsOnlyIfItsSourceRepeatsIt` and
`refusesADelayedRequestAfterItsProducerHasRestarted`. `refusesTwoDelayedAttemptsThatAreASecondApart` is an expected failure.
