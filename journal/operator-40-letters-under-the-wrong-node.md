# operator-40: a replay of dead letters skipped the junction that had failed

An independent test reprocessed a stateless junction upstream of a replicated relay. The relay stored the junction's failures
as its own letters, so their replay started at the relay and delivered the junction's input.

Such a failure now names its node, and `FailureOutbox` writes it to that node's letters.

These letters first had no position, so a failover wrote them twice. Each failing node now has its own position in the dead-letter log
(`JunctionRepairTest.writesTheFailuresOfAReprocessOnceAcrossAFailover`). Those of a reprocessing emitter can still repeat.

Test: `JunctionRepairTest.reprocessesTheBacklogAndKeepsTheNewFailuresUpstream`. It expected the letters at the log owner, and now
expects them at the junction that failed.

**Cost.** One position in the dead-letter log for each failing node.
