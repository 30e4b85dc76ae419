# history-10: shares that waited for a full partition exhausted the heap

Found by an independent test with recorded histories. About 30 uploads of 30 MB ended data servers.

**Cause.** Undelivered shares were limited per partition, so 128 partitions could each hold a whole request, and each sent it again six times a second.

**Fix.** `ProducerBudget` limits them per server and pipeline, and a large share is retried less often.

**Cost.** At the limit, all of a pipeline's requests that span partitions get 429. A large share may wait a second after its partition has room.
Each retry still carries and decodes its rows.

**Test.** `ReceiptTest.boundsTheSharesOfAllPartitionsThatWaitForAFullOne`.
The delay of other pipelines remains, and `testing/known-bugs/run.py history-10` is its expected failure.
