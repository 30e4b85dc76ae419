# state-7: after `resetState`, the rest of a split window was marked complete

An independent test of the junction steps found it. Only the window's table recorded the split, and a reset replaced the table.

A reset now keeps that table unless the key changes. An entry notes the state that it belongs to. The first record of the new state
discards its watermark, and keeps only the event time before which windows are partial. A key that still has open windows of a
lagging input keeps its watermark.

The node version selects this at feature level 2, through `StateLineage`, because the table that a revision uses must not change.

Cost: a reset no longer frees the window's keys, which expire after `expireAfter`. Each grows by 8 bytes.

Test: `WindowCompletenessTest.marksTheIntervalsThatWereEmittedBeforeAResetAsPartial`.
