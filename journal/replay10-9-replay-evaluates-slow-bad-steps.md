# replay10-9: a replay was as slow as the bad change

An independent test of the replay fixes reverted a very slow filter and discarded its backlog. The replay of 2,000 records took 50 s instead of 0.9 s.

Cause: `SurplusOutputs` evaluated each record under its own revision, even if the live graph never had.

Fix: Without state, it skips the records whose outputs were certainly discarded or reprocessed (replay10-6). Others are still evaluated: a time limit would make `exact` depend on the load.

Test: None for the duration; `ReplayOutputsTest.countsNoSurplusThatARepairHasWithheld` covers the result.

Cost: None.

Generator: No test has slow former steps.
