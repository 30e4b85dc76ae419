# simulator-4: `pause` and `resume` of a junction missed a consumer's backlog

The whole-cluster simulator found it, in 3 of 1,000 seeds, once it generated pauses. After a stateless junction was resumed, an emitter
still showed the pause and delivered nothing more. A pause could also let such a backlog pass.

Both commands looked for the junction's consumers among the ingestors for which it has a flow. Once an ingestor is replaced, the junction's
flow can retire while a consumer still evaluates the junction on that ingestor's backlog. That consumer's slice was not updated.

The commands now scan all flows, which is their cost. So do a repair's hold, and the retirement of a paused junction. That changes only what the leader sends, and not the replicated state.

Tests: `JunctionRepairTest.pausesAndResumesAConsumersBacklogFromAReplacedIngestor` and `continuesAReplacedIngestorsBacklogOnceThePausedJunctionHasRetired`. The hold has no test.
