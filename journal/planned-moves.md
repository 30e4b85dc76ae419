# Planned moves

**Problem.** A planned move was a failover without the detection. The successor compiled and connected while records waited, and
started from cursors that were up to 500 ms old. After SIGTERM the server exited at once, so all its producers retried together.
The goal is a stall below 100 ms and no redelivery.

## Handing the position over

| Option | Verdict |
| --- | --- |
| Drain the emitter, commit its cursors, and then propose the move | Not built. The drain, a commit and consensus would all add to the stall. |
| Let the log hold the successor's fence until the former task releases it | Not built. The log usually moves at the same time, and the former server no longer knows where it is. |
| Renew the former task's lease during the drain | Not built, for the same reason. |
| Drain under the remaining lease, and send the marks to the successor | Chosen. The drain overlaps the seal and the fence, nothing is stored, and a lost message costs only duplicates. |

A lease in use has about 670 ms or more left, and a drain ends after 40 ms. So a draining task can do nothing that a task with a late slice could
not do before. It must ignore the refusal that its successor's fence causes, which would otherwise cancel the deliveries and forget the marks.
It waits only for deliveries that have a valid lease. Rows that wait for a shared sink's grant have not been sent, so the successor sends them.

The marks count only for the next generation. A redirect also starts a generation, and marks from before it describe another sink.

## Preparing

The leader holds the whole round of assignments while the targets prepare, because a log and the tasks that follow it must move in one entry.
Any change of a server's health drops the held moves, so no failover waits. The former primary is not awaited, because it may be the slow server that the move leaves.

Commit 433bfb6 reserved streams in the connectors' pool. Here the target opens an ordinary connection and gives it to the task, which needs no second reference count.
It also forwarded for a fixed 1.2 s after SIGTERM. The server now leaves 600 ms after its last native request, so an idle one stops at once.

## Measurements

`bench eighth` at 40,000 readings/s from 1,000 sites without changes, on four data servers with one core each. Other work used the rest of the machine and its disk.
One primary's server got SIGTERM. Each row is one run.

| Version | Stall, ms | Raw maximum, ms | Duplicates |
| --- | --- | --- | --- |
| Before | 168 | 321 | 1,764 |
| After | 66 | 131 | 0 |
| After | 164 | 201 | 125 |
| After | 51 | 87 | 0 |

Preparation, marks and forwarding were not measured separately. The run that missed the goal was not diagnosed.
