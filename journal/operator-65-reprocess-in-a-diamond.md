# operator-65: a reprocess lost records where a router's branches merge again

An independent test of the repairs edited a threshold and reprocessed the stateful junction on one route. The other route led straight to the
same emitter, and 50 of 100 records reached no sink.

The check for records that change sides counted the emitter's path through the reprocessed junction as its own selection, which then covered
everything. It now leaves those paths out.

Cost: the command needs `allowMixedRevisions`, as it does with one emitter for each route.

Test: `RevisionMixTest.refusesToMoveRecordsBetweenTheBranchesOfOneEmitter`.
