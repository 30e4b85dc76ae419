# stress-21: a record seemed to wait after its sink had recovered

Found while testing history-10: `ReceiptTest.sendsNoRowsToAFullPartitionUntilItHasSpace` saw one output instead of two, and that assertion had been removed.

**Cause.** The test's set-up. With its seed, 1, the second request was never accepted: its own partition refused it with "at its replication or disk limit",
and a lookup answered `NOT_FOUND`. It came directly after a 100 kB entry, which that server, a follower with the simulator's small write cache, was presumably still writing.
The test took this refusal for the full partition's, because both are `BACKPRESSURE`. So no share waited, and the bound on message sizes checked nothing.
The other seeds that had failed were not examined.

**Fix.** The test waits 1 s of simulated time between the requests, which changes its timing. It asserts that the refusal names `maxBacklog`, and again that both records arrive without a retry.
The product is unchanged.

**Cost.** None: only the test changed.
