# history-27: an ingestor that was added during a lag evicted state that the backlog needed

An independent test of recorded histories found it. The new flow evicted by its own, shorter `expireAfter`, because nothing had marked the other one as lagging.
With the [alignment of barriers](K30-state-and-windows-across-a-change.md), it runs nothing until that backlog has ended.

Test: `StateChangeTest.mixesNoRevisionsInAWindowWhoseInputsChangeDuringALag` shows that wait.

**Cost.** The wait of the [alignment of barriers](K30-state-and-windows-across-a-change.md) for a lagging input.
