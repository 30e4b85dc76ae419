# operator-106: a replay lost the suffixes of a merge

**Found by** `ConfirmedCommandTest.replaysWithTheIdsFromBeforeAnInputWasRemoved`, after the second fix of history-62. No release had it.

**Cause.** That fix let `OverlapAnalysis` exclude a node by its key, with 0 for none. In a replay's `FlowTopology`, 0 is the ingestor's key.

**Fix.** The key for none is -1. It costs nothing.
