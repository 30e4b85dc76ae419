# operator-12: a consumer stayed stopped by a junction that no longer existed

An independent test paused an inserted junction, reverted the change and discarded its backlog. The junction retired, but nobody
published its consumer's flow again, so that slice kept the pause.

The retirement of a junction's flow now publishes the other flows of its ingestor, which costs one rendering of each.

Test: `JunctionRepairTest.continuesAConsumerOnceAPausedJunctionIsRemovedAndDiscarded`.
