# history-41: a reprocess still reordered a key at a shared sink

An independent test of the core found two gaps in the check of order-18. A command that named the stateless junction was not checked at all. And
a sibling behind the same edited filter counted as having delivered every record, although it had only those of the earlier logic.

The commit now checks each consumer of the junction, if any emitter has read past a cursor. A sibling whose selection changed with the emitter's counts as a conflict.

Cost: those commands need `allowReorder`, also if the edit passes no further record.

Test: `ConfirmedCommandTest.refusesToReprocessWhatAnotherEmitterOfTheSinkHasPassed`.
