# Causes of open bugs that independent tests of the 0.5.0 fixes found

The causes are from reading the code, and the fixes are untried.

| Id | In 0.4.0 | Cause | Possible fix |
| --- | --- | --- | --- |
| edits5-4 | No, it drained without asking | `StreamEffects.addDrains` drains every sort upstream of a split window, or of a keyed relay with a consumer in scope, and `SortInterruptions` refuses each drain | Hold the sort in those graphs too |
| edits5-2 | Yes | Split parts seem to leave with an ingest time of 0, which the next `sort` compares with their event time | Take that time from the barrier |
| stalls5-2 | Yes | `SortInterruptions` matches keys by ingestor id, so a replacement counts as another key | Compare the keys of the ingestors that leave and join |
| stalls5-3 | Yes | It stops at any later holding step, which holds drained records only for its own `idleTimeout` | Stop only at a step whose durations cover the drained sort's |
| stalls5-4 | Yes | `SortExchanges` ignores a sink that is not behind the sort in the base graph, although the sort holds records for it | Count closed segments |
| replay5-10 | Yes | `FlowTally` counts the route `late` as a window's output | Exclude that route |
| replay5-11 | Yes | `FlowComparison.laterLogicIds` omits later edits upstream | Include them |

**Checks that reviews found looser.** `RepartitionRun` accepts restore tags in any run that ever had an unkeyed `deduplicate`.
`ReprocessChecker` accepts one id at two emitters after a reprocess. `StreamRules.losesEmitter` permits a split when an emitter leaves and its sink stays. `StreamCluster` accepts every refusal that names `allowReorder`.
`StateChangeTest` has no order across sinks, `MessageFilterTest` does not check the letter for a new address, and `SilenceReferenceTest` does not derive outages.

**Leads.** `pollDiskFull` asks only the first shard.
Seed 70170 of `streams` timed out once after its faults.
