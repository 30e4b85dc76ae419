# console-4: the records discarded at a paused stateless junction were delivered

A test of the console paused a junction, discarded its backlog and resumed it. The records arrived, because consumers evaluate a
stateless junction themselves, and the command reached only the junction's own task.

With `dropRecords`, which the command line and the console send for a paused junction, each reader gets the range from the junction's
cursor to the confirmed end. Its lanes skip that range, or evaluate it without the paths through the junction if they have others.
Discarding the consumers' backlogs instead would also drop records that had passed the junction, and those of other inputs.

A junction that is not paused holds back no records, and a request of 0.2.0 lacks the field. Both keep the documented meaning.

Cost: feature level 2, a restart of the readers' tasks, and one range for each partition in their records.

Tests: `ConfirmedCommandTest.dropsExactlyTheRecordsThatWaitAtAPausedStatelessJunction`,
`JunctionRepairTest.dropsDiscardedRecordsOnlyOnThePathsThroughTheJunction`.
