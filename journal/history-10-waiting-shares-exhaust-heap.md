# history-10: shares that waited for a full partition exhausted the heap

Found by an independent test with recorded histories. About 30 uploads of 30 MB ended data servers.

**Cause.** Undelivered shares were limited per partition, so 128 partitions could each hold a whole request, and each sent it again six times a second.

**Fix.** `ProducerBudget` limits them per server and pipeline, and a large share is retried less often.
From feature level 2, the retry is a `SpaceQuery` without rows, because sending and decoding them occupied both shards for as long as the partition was full.

**Cost.** At the limit, all of a pipeline's requests that span partitions get 429. A large share may wait a second after its partition has room.

**Test.** `ReceiptTest.boundsTheSharesOfAllPartitionsThatWaitForAFullOne` and `sendsNoRowsToAFullPartitionUntilItHasSpace`.
Each upload is still copied whole on the shards, which delays other pipelines, and `testing/known-bugs/run.py history-10` is its expected failure.
