# history-6: a request that waited for a full partition was stored twice in the others

Found by an independent check of clients' histories.

**Symptom.** With `producerExpiry: 1m`, long backpressure and a moved primary, 20 of 128 records arrived under two ids.

**Cause.** Each partition expired receipts by itself. The partition of the verdict still had the request, and its
successor sent all shares again.

**Fix.** Before a partition removes the receipts of shares, it asks the partition of their verdicts (`ProducerExpiry`).
That one agrees only if the producer has expired there and has no undelivered request.

**Cost.** Two messages for each batch of idle producers. Shares' receipts can stay for up to one more `producerExpiry`, and
for as long as the other partition is down. The query needs feature level 2.

**Test.** `ReceiptTest.keepsTheReceiptOfAShareWhileAnotherShareWaitsForAFullPartition`.
