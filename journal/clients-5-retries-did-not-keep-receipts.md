# clients-5: a producer that kept retrying lost its receipts

Found by an independent test of the clients.

**Symptom.** After backpressure for longer than `producerExpiry`, retries were stored again or got 409.

**Cause.** Only a new receipt counted as a use of the producer.

**Fix.** A retry and the delivery of a request's last share also count. With history-6, the shares' receipts last as long.

**Cost.** A retrying producer adds one small entry in 5 s. Receipts expire 5 s later.

**Test.** `ReceiptTest.keepsTheReceiptsOfAProducerThatOnlyRetries`.
