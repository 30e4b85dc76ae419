# operator-1: reprocessing a stateless junction lost acknowledged records

An independent test paused a junction that failed on half of 1,000 records, fixed it, reprocessed it and resumed it. 500 were
delivered, and there was no dead letter. A test of the console saw the old values arrive after the same steps (console-4).

Consumers evaluate a stateless junction themselves and drop what fails, and the junction's own task writes the dead letters. The
command gave only that task the new logic.

It now reprocesses the consumers' segments of the same revisions, and each consumer writes the failures that it sees there,
also one that must keep its earlier version. Giving the junction's task the new logic as well was rejected: a consumer that is
ahead of it, as when the dead-letter log is full, has already dropped records. So the task keeps the earlier logic, and skips
only what no consumer has passed: the records beyond the cursors that a pause holds, and those from a step that throws.

At first only a pause from before the change gave that bound, so any other junction kept evaluating its earlier steps. The
command now holds the consumers, reads how far their lanes have come, and commits under that hold. A lane's progress also covers
its deliveries in progress, which a cursor does not.

Costs: a failure in the range is written once for each consumer, and the consumers stop for the hold. The command needs feature
level 2, and gets 409 before.

Tests: `JunctionRepairTest`, and `ConfirmedCommandTest.deliversTheReprocessedBacklogOfAStatelessJunction` and
`stopsTheEarlierStepsOfAJunctionThatWasEditedWithoutAPause`.
