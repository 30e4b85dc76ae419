# Windows and sorts with several instances

A junction with a `window` or a `sort` had one log, so one server bounded it and everything behind it. It now gets its log count like any stateful
junction. Log i aligns only its own input partitions, and is partition i of the junction's stream. No message passes between the logs.

## What a new count does to held rows

| Option | Result |
| --- | --- |
| Split all open windows | Rejected. Every key gets two partial parts for an edit that changes no logic, and the old stream can only end after them: about 7 s for 2M windows at the planner's estimate of 300 rows/ms. |
| Copy the windows before the first new record | Rejected. The stall grows with the state. |
| Copy them on demand, as keyed state is | Chosen. The parent's last barrier (`TRANSFER`) emits only the old parts of earlier splits. |
| Copy a sort's held records too | Rejected. They must reach the consumers of their own revision, which read the parent's stream. A sort drains, the plan says so, and only its watermarks move. |

Three rules make the lazy copy exact for windows:

- **No eviction until the parent is released.** A new primary repeats the scan, which adds every absent key. An evicted key would get its emitted windows back.
- **A split or a drain waits for the copy,** because it must cover windows that have not arrived. Other changes do not wait.
- **No sweep during the copy if a stateful step follows the window.** Only a record has its key's other state looked up.

Large fields are put back into their window for the copy. As entries of their own, a scan could add one again after its window had deleted it.

## A new count is not an input change

Each barrier that changed an input's flow made the first windows of new keys partial. A barrier that only changes counts (`CONTINUE`) no longer does.
The opposite mistake was also present: a child partition starts at record 0, so a window added right after a repartitioning took its keys for new, and
marked an incomplete window complete. A partition with a former key now always counts as having had records.

## Whom a key waits for

A key's windows wait for each partition that has sent it, until that one passes their end or is idle. After a repartitioning, those partitions are closed.

| Guess | What happened |
| --- | --- |
| A closed partition has ended | With two ingestors, a window closed without the repartitioned one that lagged in event time. |
| Behind a keyed relay, waiting for the closed partition is only a delay | An independent test showed no output for the whole `idleTimeout`, 30 min by default for a 15 min window. |
| It represents its successors until one of them has sent the key | Chosen (`InputLineage`). |

A deleted ingestor behind a relay ends when the junction's slice loses it. That time is only in memory: after a failover, a key without a record since the deletion waits for `idleTimeout` once.
