# state-35: a new ingestor deadlocked a stateful junction's backlog

An independent test found this regression from the fix of K30. The new flow waited before its opening barrier, so it had no ingest time and nothing was
evicted, while the backlog that it waited for needed that memory. It now passes that barrier first.

Test: `StateLimitTest.aBacklogEvictsItsStateWhileANewInputWaitsForIt`.

**Cost.** None is known, and none was measured.
