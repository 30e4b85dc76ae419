# replay10-6: a replay counted outputs that the sink never got

An independent test of the replay fixes applied a loose filter while the emitter was paused, reverted it, and discarded or reprocessed the backlog. The sink was right, but the replay ended with `exact: false`.

Cause: `SurplusOutputs` assumed that each record was delivered under its own revision.

Fix: `EmitterEvents` stores the repaired revisions that began during the pause, of which nothing was delivered. Their discarded outputs do not count, and reprocessed records are compared under the revision of the reprocess.
Other repaired records still count, since the sink can have them; so do reprocessed ones on a path with state.

Test: `ReplayOutputsTest.countsNoSurplusThatARepairHasWithheld`.

Cost: One history event for each such repair.

Generator: The simulator does not check `surplusOutputs` after a repair of a backlog.
