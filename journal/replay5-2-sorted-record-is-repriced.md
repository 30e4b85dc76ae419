# replay5-2: a record that a sort held at the bad change was repriced

In an independent test of the fixes of replays, a held record from before the range went from 10,000 to 20,000 at the sink, with `exact: true`.

Cause: The replay selects the steps by the entry that releases a row. The live graph uses the row's revision.

Fix: Only the wrong rows are prevented: `SortedRowCheck` refuses the replay before any effect. The bug stays open. An exact replay needs former flows that reach the emitter, and a division of a sort's output by revision.

Test: `ReplayHistoryTest.refusesToRepriceARecordThatASortHeldAtTheStart`, whose last line is an expected failure.

Cost: The check compares definitions, so it also refuses an edit that has no effect on the held records.

Generator: `ReplayGraph` edits prices only upstream of all state.
