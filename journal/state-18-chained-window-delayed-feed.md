# state-18: a chained window was complete without a feed that was behind in event time

An independent test of the junction steps found this regression from [state-12](state-12-chained-windows-withheld.md): an hour had three
of its four inputs and `partial: false`.

The second window counted all partitions behind the first as one source, with their greatest watermark. But the first window stops
waiting for a feed at its own `idleTimeout`, which can be much shorter than that of the second. Merging only on complete windows
would have the same fault. So the merge is removed, and each ingestor is a source again.

Cost: if the ingestors change their order, a chained window can again be withheld for `idleTimeout`. That is better than a wrong total.

Test: `WindowCompletenessTest.holdsAChainedWindowForAnIngestorThatIsBehindInEventTime`.
`completesAChainedWindowWhicheverIngestorsHaveEmittedItsInputs` is now an expected failure.
