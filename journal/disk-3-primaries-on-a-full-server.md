# disk-3: an edit of `partitions` placed primaries on a server without disk space

An independent test of disk faults found it. One of four servers was below its reserve. Two new partitions went there, and every request then got 429.

**Cause.** The leader learned of missing space only for learners. Below the reserve, writes still succeed, so the server was not slow either.

**Fix.** A full disk is a health signal. A server whose logs all refuse records for lack of space, unlike most of its peers, counts as slow with the cause `disk`. It gets no new primary or learner, and gives up its primaries
until it has space. An idle server measures its space too.

**Tests.** `DegradedDiskTest.movesALogOffADiskBelowItsReserve` and `placesNoPartitionOnAnIdleServerBelowItsReserve`. Random runs fill a disk only briefly, and require progress only after the fault has ended.

**Cost.** Each data server reads its free space up to twice a second. The leader reacts after about 3 s, and not if most servers are full.
