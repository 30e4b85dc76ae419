# ops12-8: a replay missed the surplus of records that a `sort` held through a revert

**Found by** an independent test of replays. It loosened a filter behind a `sort` in the same junction, and reverted it while the sort held 10 records. They passed the bad filter, and the replay had `surplusOutputs: 0` and `exact: true`.

**Cause.** A held row has the hash of its junction's whole definition, and another version releases it only through the logic that a barrier has stored. Temporary state passes no barrier, so the rows stayed in the sort of the former evaluation.

**Fix.** In the graphs that count the surplus, `FormerGraphs` gives a sort a hash of its fields alone. `DeliveredOutputs` already passes each released row through the later steps of its own revision. No delivered or installed row changes.
A revert that changes those fields [remains open](open-ops12-8-surplus-held-by-a-sort.md).

**Test.** `ReplayOutputsTest.countsASurplusRecordThatASortHeldThroughTheRevert`.

**Cost.** One more compilation of each version of a sort's junction in such a count.
