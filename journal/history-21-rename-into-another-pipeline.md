# history-21: a new emitter overtook the backlog of an ingestor that had moved to another pipeline

An independent check of the promises renamed an ingestor into another pipeline, and added its emitter in the next change. The gates looked for predecessors only in
a pipeline of the same name.

From feature level 2 they follow renames, with the code of the redirect's check. The new emitter waits for the backlog.

Test: `KeyHandoverTest.finishesAnIngestorThatWasRenamedIntoAnotherPipeline`.

**Cost.** The new emitter waits for the backlog. It needs feature level 2.
