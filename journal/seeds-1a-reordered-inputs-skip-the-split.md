# seeds-1a: reordering a window's inputs counted as a split, but split nothing

Seed 5684615 of `streams` showed a window with records of two revisions. On real processes, a sink that joined that window later counted 1,100 of 2,000 readings twice.

**Cause.** The order of inputs is part of the flows by ingestor, from which `WindowSplits` took the scope. Inputs from different streams give the same flows by stream in any order,
so the junction got no barrier, while the planner forgot its former destinations as after a split.

**Fix.** A split raises the junction's `splitCount`, and so gives its stream a barrier, unless a flow by stream changes there anyway.

**Tests.** `WindowEffectsTest.splitsWindowsWhoseInputsFromTwoStreamsAreReordered`. The generator reordered inputs only by chance; `swappedStreams` does it on purpose, and its seeds 99 and 155 showed the bug.

**Cost.** Such a change now makes the open windows partial, as the manual says.
