# storage-8: a restored barrier made consumers skip the backlog of an intact log

Found by an independent test of the fix of storage-3.

**Symptom.** An emitter had been moved from a junction to its ingestor when `declare-lost` shortened the junction's log. None of the
500 records between the change and the loss arrived, although they never passed through that log.

**Cause.** A lost barrier was restored just before the log's next entry, far above its original position. Every consumer that passed
it took all lower positions of its other logs as processed. A shortened partition did the same to an intact junction's log.

**Fix.** A barrier is restored at the lowest free position, in a partition too. `InputMerger` orders entries by revision and then by
position, so that barrier waits for the earlier records of other logs, and each segment takes its position from its own logs.
Resetting only the merger's position was rejected: a stateful consumer would still store the high position in its own log.

A shortened dead-letter log needs no recovery: it forgets only which letters it has had, and so accepts all later ones.

**Cost.** None known.

**Tests.** `DeclaredLossTest.deliversTheBacklogOfAnIntactLogAcrossLostBarriers` and
`deliversTheIntactBacklogOfAnEmitterThatHasLeftTheJunction`. `storesLaterDeadLettersInAShortenedLog` covers the dead letters.
