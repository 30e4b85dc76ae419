# simulator-27: a flush with 200 ingestors never started

A check of the cost of [history-63](history-63-direct-record-overtakes-a-sorted-one.md)'s fix found it, in the simulator with its small limits. It also shows without that fix.
A change removed a `sort` with 200 ingestors, and its flows deadlocked.

Each barrier lists all ingestors, so it exceeded its subscription's window and needed a loan from `FeedBudget`. The lanes that waited at their barriers kept their loans,
which are revoked only for a task that has none. The same task's other lanes could therefore not read their barriers. With the default limits, that needs barriers above 64 KiB and 24 MiB of loans on one server.

A lane that waits at a flush now returns its loans.

Cost: it subscribes again, and may fetch the barrier twice.

Test: `WideFlushTest`.
