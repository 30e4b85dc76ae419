# ops12-8: a replay misses the surplus of held records whose fields a revert changes

[The fix](ops12-8-surplus-held-by-a-sort.md) lets the former evaluation release a sort's rows under each version with the same fields. If the bad change also added or removed a field before the sort, the rows have another encoding, and stay held.

A fix must decode each row with its own version. `Holder.passBarrier` stores that logic, but `StepHolder.emitWithSweep` and `FlowEvaluator.evaluateEmission` assume a store without barriers. That is not built.
The graphs that compute the ids of windows keep the default hash. Whether a sort's edit alters the ids of a window behind it is not tested.

Expected failure: `ReplayOutputsTest.countsAHeldSurplusRecordWithAFieldThatTheRevertRemoves`.
