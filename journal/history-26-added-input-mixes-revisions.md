# history-26: an ingestor that was added during a lag put new values into an old window

An independent test of recorded histories found it. A new flow had no segment to drain, so it shared the epoch of the lagging one.
With the [alignment of barriers](K30-state-and-windows-across-a-change.md), it starts only after every earlier segment has ended.

Test: `StateChangeTest.mixesNoRevisionsInAWindowWhoseInputsChangeDuringALag`.

**Cost.** The wait of the [alignment of barriers](K30-state-and-windows-across-a-change.md) for a lagging input.
