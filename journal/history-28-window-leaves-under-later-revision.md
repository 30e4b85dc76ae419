# history-28: a window of the earlier revision left through the new logic downstream

An independent test of recorded histories found it. A partition that had passed a barrier emitted the windows of one that had not.
The [alignment of barriers](K30-state-and-windows-across-a-change.md) now holds that partition, and `WindowCloser` emits no window of an earlier epoch while a partition is still in one.

Test: `StateChangeTest.hidesTheStateOfALaterRevisionFromALaggingInput` shows that wait.

**Cost.** The wait of the [alignment of barriers](K30-state-and-windows-across-a-change.md) for a lagging input.
