# state-38: a sliding window completed a chained window without a delayed input

An independent test found it. A window's id named every partition that had reached its start, although its time could be from a later slide of another
ingestor. It now names only those that have reached the window's latest slide that the key has reached.

Test: `WindowCompletenessTest.creditsNoLaterStepOfASlidingWindowToADelayedIngestor`.

**Cost.** A chained window waits for a delayed ingestor, up to its `idleTimeout`.
