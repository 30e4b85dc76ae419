# operator-95: an edit behind a `sort` with many emitters blocked all changes

**Found by** an independent test of the fix of history-62, which caused it. With 20 ingestors and 400 emitters behind a `sort` and a path around it,
one edit took 41 s, and a change of another pipeline waited for it.

**Cause.** The planner traversed the graph for each ingestor and destination, and parsed every emitter's destination in each traversal.

**Fix.** One traversal for each ingestor groups the emitters, and each destination is parsed once.

**Test.** `WindowEffectsTest.plansAnEditBehindASortWithManyEmittersInLinearTime` bounds the thread's processor time.

**Cost.** None is known.
