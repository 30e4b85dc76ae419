# operator-30: reprocessing a stateful junction mixed two revisions in one record

An independent test moved a multiplication from a junction into the stateful one before it, and reprocessed that. Every value was
multiplied twice, because the nodes behind a log read a record with the logic of its own revision.

They cannot be reprocessed with it, since the log may also hold outputs of the earlier steps for the same revision. The leader now
refuses the command while a junction or an edge downstream differs.

Cost: the operator undoes that edit first, or passes `allowMixedRevisions`.

Test: `RevisionMixTest.refusesNewStepsInFrontOfEarlierOnes`.
