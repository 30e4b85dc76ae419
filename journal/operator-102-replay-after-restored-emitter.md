# operator-102: the replay of a deleted and restored emitter used another emitter's ids

An independent test of the operator's tools found it with two emitters at one sink.

**Cause.** The stored ranges of suffixed ids end with the node. The replay took a missing range for proof that the ids were plain.
The letters of a replaced ingestor got the suffixes of its successor, which can be swapped.

**Fix.** If no range covers the record and the flow has not been at the sink ever since, `SinkHistory` derives the planner's decision from
the history. If the change that brought a since deleted emitter to the sink has expired, it gets the suffix if it shared the sink.

**Cost.** Each step of such a replay reads the graphs before and after each rewiring of the emitters at that sink.

**Tests.** In `RepairDestinationTest`: `replaysWithTheIdsFromBeforeADeletion`, `replaysWithTheSuffixOfADeletedEmitterThatIsNowAlone` and
`replaysALetterWithTheSuffixFromBeforeItsIngestorWasReplaced`.
