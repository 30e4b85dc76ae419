# stress-21: a record waits after its sink has recovered

Found while testing history-10. Open and not diagnosed.

Before its last request, `ReceiptTest.sendsNoRowsToAFullPartitionUntilItHasSpace` should see two outputs. Without that test's fix, 3 of the seeds 1 to 40 had one.
With it, seed 1 had one for 8 s, and the repeated request was then accepted. The test's assertion on the outputs was removed, and belongs back with a fix.
The missing last window of [stress-20](stress-20-heartbeats-of-idle-ingestors.md) may have the same cause.
