# operator-6: after a rename, a replay omitted an ingestor and reported success

An independent test disconnected one of an emitter's two inputs, renamed the emitter and replayed it. Half of the records were
missing, with exit code 0. The search of the history matched earlier changes against the current ids only.

It now adds a node's former id when it passes the rename.

Test: `RepairTest.refusesAReplayThatOmitsAFormerIngestorOfARenamedEmitter`.

**Cost.** None is known, and none was measured.
