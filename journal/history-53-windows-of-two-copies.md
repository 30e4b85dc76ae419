# history-53: windows that two copies of one record closed were reordered where routes merged

An independent test of recorded histories found it, with a diamond that gives a `window` two events of each record.

A merge orders the windows of one record by the numbers in their ids, and each copy numbered its windows from `/w0`.

If a copy's id would not sort after the latest window of that record and key, its windows now continue the earlier copy's id and numbers (`WindowNumbering`).

Cost: those windows have other ids than in 0.2.0. No node version selects this, because a stateful junction's outputs are never recomputed.

Test: `StateChangeTest.keepsTheOrderOfWindowsThatCopiesOfOneRecordClose`.
