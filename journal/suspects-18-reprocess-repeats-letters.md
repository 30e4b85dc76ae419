# suspects-18: a reprocessing emitter writes its dead letters twice

An independent test of suspected bugs reprocessed a backlog while its sink was down, and killed the emitter's primary. 100 failed records had 200
letters.

**Cause.** The letters had no position, so the dead-letter log could not drop a repetition.

**Fix.** They carry the entry's position, in a stream for each partition, revision, emitter version and failed node.

**Test.** `JunctionRepairTest.writesTheFailuresOfAnEmittersReprocessOnceAcrossAFailover`.

**Cost.** The dead-letter log keeps one position for each such stream.

**Why no generator reached it.** `DeadLetterChecker` allows repeated letters in a reprocess.
