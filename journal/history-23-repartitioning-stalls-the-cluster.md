# history-23: repartitioning an idle ingestor stalled every pipeline

Found by an independent test of recorded histories.

**Symptom.** A change from 512 to 1,024 partitions delayed other pipelines by 24 s.

**Cause.** Each new partition asked each deleted one for receipts, all at once, and repeated every request from 2 ms on.

**Fix.** A server has at most 64 requests in flight for an ingestor. Each answer names the new partitions that get any
receipts, and the server's other partitions do not ask. In one run on a busy machine, the change then took 1.2 s and other
pipelines waited 0.4 s.

**Cost.** One field in a message. A deleted partition on release 0.2.0 is still asked by every new one.

**Test.** `DeletedIngestorTest.repartitionsWithoutAMessageForEachPairOfPartitions`.
