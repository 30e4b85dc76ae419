# operator-54: a change that placed a log on a full disk never became active

Found by an independent test of the operator's tools.

**Symptom.** A server that had restarted with a full disk got every new ingestor, and those answered 503.

**Cause.** It was the least loaded, and its primary waited without a timeout to store the seal.

**Fix.** The fix of [history-16](history-16-primary-on-a-stalled-disk.md) covers a write that waits for space: the primary
resigns.

**Cost.** Placement still chooses that server, so such a change takes about 1 s longer.

**Test.** `DegradedDiskTest.activatesANewIngestorThatWasPlacedOnAFullDisk`.
