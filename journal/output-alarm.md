# Where the counts of the "no output" alarm are stored

## Problem

The alarm compares a junction's records since its last output with its earlier ratio of outputs to inputs. The counts
were in the task's memory, so a failover or a move cleared the alarm until 10 further records (red: 100) had arrived.
Only a console that was already open remembered it.

## Options

Only the last one was built. The others were rejected by reasoning, without measurements.

| Option | Drawback |
| --- | --- |
| Send the counts with the handover of a move | It does not cover a crash. |
| Report them to the leader's memory | One machine can hold both the leader and the task. |
| Commit them through consensus | Consensus traffic would depend on the data. |
| Store them in the dead-letter log | It needs its own timer, and the removal of deleted nodes' entries. |
| Store them with the task's cursors | Up to five integers more in each advance of a junction that has dropped a whole batch. |

## Decision

Cursors are already replicated, fenced by generation, read by the successor and deleted with the node. The counts are
attached when an advance is sent, so there is no new message or timer, and no allocation for a record.

An idle input's cursor keeps old counts. Storing them only during a silence would thus raise a false alarm after a
failover. Instead a task that has stored counts once stores them with every advance, and the successor takes the newest.
They can be ahead of the cursor's mark, so a failover can count the records in flight twice.
