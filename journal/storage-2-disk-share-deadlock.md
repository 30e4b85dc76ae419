# storage-2: a stateful junction never continued after the disk had filled

Found by an independent test of storage and membership.

**Symptom.** After a sink outage had ended, up to 93,800 acknowledged records stayed undelivered, with no error.

**Cause.** The junction's checkpoint alone exceeded a log's equal share of the disk. So it could not consume the
ingestor's backlog, which was what kept the shares in force.

**Fix.** The task of a log that is out of space may append while its consumers' backlog is within a small reserve, and
until a quarter of its state's size has followed the last checkpoint. Dead letters have the same reserve. A task that
waits for disk space says so in its status.

A first version let a checkpoint fill a simulated disk completely, after which nothing could be released. So the reserve
exists only while the file system has room for twice the state. Without that room the node waits, with the error.

**Cost.** While the disk is short, the junction writes a full checkpoint about every second, and the files can exceed
`diskBudgetMiB` by one checkpoint.

**Test.** `StateLimitTest.aJunctionWhoseStateExceedsItsShareOfTheDiskConsumesItsBacklog`.

**Remainder.** The checkpoint itself still started without that room, filled the disk, and stopped every log on it. A checkpoint of
more than 16 KiB now starts only if the primary's file system can take it and two segments, and pauses when the segments no longer
fit. The disks of followers are not consulted. `DegradedDiskTest.startsNoCheckpointThatWouldFillTheDisk` shows it.
