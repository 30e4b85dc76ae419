# operator-100: a backlog count omitted the records of a deleted or disconnected ingestor

**Found by** an independent test of the operator's tools. 100 records waited in a replicated relay's log, before a paused stateful junction. Once their ingestor was
replaced, `backlog discard` of the emitter asked about 0 records, and dropped them.

**Cause.** Records upstream were counted in their partition, which was no input log any more.

**Fix.** `FormerInputCounter` counts them from the entries of the logs in which they wait.

**Cost.** A count reads up to 16 MiB of each such log. Beyond that, it is shown as a lower bound.

**Test.** `ConfirmedCommandTest.countsTheRecordsOfADeletedIngestorBetweenTwoLogs`.
