# history-45: an emitter that joined a sink with `redirectBacklog` overtook that sink's emitter

An independent test of the core saw 4 5 6 1 2 3. The simulator had found the same as seed 3108, so simulator-7 has the cause and the fix.

Test: `SharedSinkTest.holdsAnEmitterOfAllRecordsThatHasSentSomeToItsFormerSink`.

**Cost.** The emitter waits for the others of its sink.
