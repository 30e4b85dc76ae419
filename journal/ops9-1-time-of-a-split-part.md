# ops9-1: a replay gave a split window a later time, so the state behind it did not expire

An independent test of the operator's tools split a window 15 s after its last record, before a `state` with `expireAfter: 12s`. An exact replay replaced the total 10 by 1,010.

Cause: A live part has the time of its junction's latest input, which is the last entry before the barrier or a later one, as timing decides. The replay gave it the time of the change.

Fix: No log stores which. `ExpiryCheck` gives such a row that whole interval, and refuses the replay before any effect if an `expireAfter` ends inside it.

Test: `ReplayHistoryTest.keepsTheTotalBehindASplitPartWhoseTimeDecidesAnExpiry`.

Cost: That refusal. The interval is at most the longest silence of a partition before the change.

Generator: `ReplayGraph` has no state that expires behind a window. That gap is open.
