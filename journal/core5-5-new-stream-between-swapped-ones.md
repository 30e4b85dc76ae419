# core5-5: a window that was added between a swapped sort and keyed relay stopped the pipeline for good

An independent test of the core found it: 1,000 of 2,000 readings stayed on disk, through a revert and a restart.

**Cause.** A stream awaits the barriers of its old and new inputs. The planner broke a cycle by omitting every new edge on it. A new stream has only
new edges, so it got no barrier, and its consumers never opened.

The test for the fix showed a second cycle. A `sort` or `window` that moves before its keyed relay gets another number of logs, and awaits its parent's state.
The parent awaited the relay's barrier, and a partition of the relay without records awaited the child's. The planner did not know that wait.

**Rule.** After [edits-1](edits-1-relay-before-its-sort.md) and [edits-4](edits-4-swapped-relays.md): waits follow the old graph, the new graph and the edges from parents to children.
A cycle is broken only at a new edge into an old stream. Every cycle has one, because the old graph has no cycle and a new stream has only new consumers.
That stream still has its old inputs to carry the barrier. `StreamEffects` implements this, and throws before the commit if a stream in scope would get no barrier.

**Tests.** `SwappedRelayTest.deliversAfterAStreamIsAddedAmongReorderedOnes` failed in 4 of its 6 cases, and in 2 with only the first fix.
The run `swappedStreams` had no keyed relays, and seldom added a stream in the change that swapped two. It now does both.

**Cost.** None.

**Pipelines that 0.4.0 has stopped.** A new leader finds each stream whose consumers start at a change that lists no barrier for it (`OmittedBarriers`), and restores that barrier as after a declared loss. Nothing is lost; the tasks behind the stream restart once, and its first windows can be partial. The change must still be in the history.
Test: `StoredFormatTest.continuesThePipelinesThatASwapHasStopped`, with three orders of the nodes and one revert.
