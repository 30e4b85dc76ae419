# browser-13: a chart dipped after a move or an edit of `partitions`

**Found by** an independent test of the console. One step of 18 to 74 records/s stayed in the history of a steady 100.

**Cause.** A task or log that stopped took its counts since the last sample with it.

**Fix.** The shard keeps them for its next sample. The rate on a node's card, which comes from two polls, can still be wrong for some seconds.

**Tests.** `ActivitySampleTest`, in the simulator.

**Cost.** None.

**Why no generator reached it.** No random run takes samples.
