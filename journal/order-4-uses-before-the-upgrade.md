# order-4: a redirect ignored emitters that left the sink before `finalize-upgrade`

An independent test of the order fixes got 6 to 10 before 1 to 5. Uses of a destination are recorded only from feature level 2, and the check took
their absence for proof.

The leader now also searches the history for an unrecorded emitter of the ingestor that had the destination. Refusing every segment from before the
finalization was rejected, because that includes the open segment of almost every emitter. Each redirect costs a pass over the changes since its backlog opened.

Test: `RedirectOrderTest.remembersAnEmitterThatLeftBeforeTheUpgradeWasFinalized`.
