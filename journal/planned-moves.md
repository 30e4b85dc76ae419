# Planned moves

**Problem.** A planned move was a failover without the detection. The successor compiled and connected while records waited, and
started from cursors that were up to 500 ms old. The goal is a stall below 100 ms and no redelivery.

## Handing the position over

| Option | Verdict |
| --- | --- |
| Drain the emitter, commit its cursors, and then propose the move | Not built. The drain, a commit and consensus would all add to the stall. |
| Let the log hold the successor's cursor request until the former task releases it | Not built. The log usually moves at the same time, and the former server no longer knows where it is. |
| Drain after the commit, and send the marks to the successor | Chosen. The drain overlaps the seal, nothing is stored, and a lost message costs only duplicates. |

The marks count only for the next generation. A redirect also starts a generation, and marks from before it describe another sink.

The leader holds the whole round of assignments while the targets prepare, because a log and the tasks that follow it must move
in one entry. Any change of a server's health drops the held moves, so that no failover waits.

## Measurements

`bench eighth` without changes on ten two-core servers. Three servers get SIGTERM, 15 s apart, and start again at once. Each row is one
run, and the steps are cumulative. Windows without a fault reach 45 to 65 ms at the median.

| Version | Largest latency at each SIGTERM, ms | At a return of primaries | Duplicates |
| --- | --- | --- | --- |
| Before | 349, 901, 653 | 206 | 11,665 |
| Prepared moves and the hand-over of marks | 147, 162, 465 | 143 | 0 |
| Successors that have not just restarted, and the ahead-of-time cache | 385, 561, 760 | 233 | 0 |
| Forwarding for 1.2 s, and producers that leave for their standby; no cache | 89, 62, 60 | 133 | 0 |

The last row also has unrelated changes to the per-record path. Another run of it, with changes and only balancing moves, delivered 114
outputs twice.

The third row showed that the move itself was no longer the cause: the successors sent their first records 20 to 100 ms after the
signal. The server exited just afterwards, so hundreds of producers retried at once. They had also made it their standby, because it had
sent them the new layout.

A process that started 10 s ago is still interpreted, and took 460 to 900 ms as a successor. A failover now prefers another replica,
but had none in the third row. Primaries that return to such a process can still exceed the goal.
