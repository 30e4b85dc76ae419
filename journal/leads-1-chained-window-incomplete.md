# leads-1: a chained window was marked complete without all its inputs

An independent test of open leads found it, with two ingestors and a short backlog at the first `window` or `sort`.

The second junction takes "every ingestor is read up to this ingest time" as proof that nothing older is on its way. But the first
could emit a key's window through one partition, and the next window through another partition that was at an earlier ingest time.

A key now stores the partition and the ingest time of its latest emission, and another partition holds its windows until it is past that
time. A barrier cannot wait, so with several ingestors the windows that it splits no longer advance event time downstream.

The first version still failed the original case, once [state-12](state-12-chained-windows-withheld.md) made the partitions one source: the
second junction read a later window first, and then completed an earlier hour at its first input. The partitions are separate sources again
since [state-18](state-18-chained-window-delayed-feed.md).

No node version selects this, because a stateful junction's outputs and failures are committed together and never recomputed. Release 0.2.0 skips the added fields.

Cost: 16 bytes for each key of a junction with several ingestors, and the wait for the lagging partition.

Tests: `LaggingPartitionTest.completesAChainedWindowWithTheRecordsThatAnotherPartitionReleased`,
`completesAChainedWindowOnlyAtTheIngestTimeOfTheRecordThatPassedIt` and
`completesNoWindowOnTheOutputsOfABarrierThatOvertookAnother`.
