# repair-15: a guard reverts an edit of a relay's partitions

An independent test of the repairs guarded an edit of `partitions` before a `resample`. The guard saw a loss of 100%, although the sink got every row.

**Cause.** The warm-up's state was copied by node key, which that edit changes, so one side started empty.

**Fix.** `NodePairs` pairs the nodes of both versions once, by key, state id, id and sink. State and counts both use those pairs.

**Test.** `GuardTest.passesAnEditOfPartitionsBeforeKeyedState`.

**Cost.** None.

**Why no generator reached it.** No random run had a guard.
