# ops11-5: a replay was exact beside surplus outputs, in three cases

An independent test of the operator's tools found 20 surplus outputs at a sink, with `surplusOutputs: 0`. The tests are in `ReplayOutputsTest`.

| Cause | Fix | Test |
| --- | --- | --- |
| The bad revision had another sink, and its backlog was redirected | The history stores each redirect, and its revisions count as if they had the current sink | `countsTheSurplusOfARedirectedBacklog` |
| The ingestor had another name in the former path | `PathHistory` follows renamed and replaced ingestors | `countsTheSurplusOfARenamedIngestor` |
| A point of line protocol was compared only by its timestamp | `SinkKey` also has its tags | `countsAnInfluxPointWithAnotherTag` |

Cost: One event for each redirect. The count includes the outputs of a redirected revision that had already reached the former sink.
