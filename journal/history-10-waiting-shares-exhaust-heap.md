# history-10: shares that waited for a full partition exhausted the heap

Found by an independent test with recorded histories. About 30 uploads of 30 MB ended data servers.

**Cause.** Undelivered shares were limited per partition, so 128 partitions could each hold a whole request, and each sent it again six times a second.

**Fix.** `ProducerBudget` limits them per server and pipeline, and a large share is retried less often.
From feature level 2, the retry is a `SpaceQuery` without rows, because sending and decoding them occupied both shards for as long as the partition was full.

**Cost.** At the limit, all of a pipeline's requests that span partitions get 429. A large share may wait a second after its partition has room.

**Test.** `ReceiptTest.boundsTheSharesOfAllPartitionsThatWaitForAFullOne` and `sendsNoRowsToAFullPartitionUntilItHasSpace`.

**The delay of other pipelines.** Each upload was copied whole on the shards: to encode its rows, for the entry, for each follower, and twice for each message received.
Workers now encode the rows and decode large messages and shares. The mesh writes a message's own arrays in pieces, and large forwarded requests and shares use the catch-up lane.
In three alternating runs of `testing/known-bugs/run.py history-10` on eight cores of a busy machine, the added delay fell from 0.82, 1.79 and 0.92 s to 0.27, 0.34 and 0.52 s.
Those runs had the decoding workers at nice 5. Without that, on shared cores, it was 0.37, 0.36 and 0.53 s. The changes were not measured separately.

The bound is 0.25 s, so the script stays an expected failure. The shard still allocates the entry, and one sync still covers all of it.
Dividing a request into several entries would remove both, but a request is atomic because it is one entry.
