# Changing the partition count

## Problem

`partitions` could not change, and a stateful junction had one log, so one server limited every stateful pipeline.

## The ingestor

| Option | Outcome |
| --- | --- |
| Split hash ranges under one node key | Not built. Clients of 0.1.0 select partitions by a remainder, and every stream, cursor and gate would need a list of parents. |
| Give the ingestor a new key, as a replacement does | Chosen. Order, HTTP receipts and source offsets already passed to a replacement of any count. |

Native receipts stay in the parents. Copying them would take 32 receipts for each producer and partition through the pause.
The client has to know which requests a parent has accepted, so a closed partition says so with its own status, and a
parent with native receipts is listed for a minimum time. That time is measured by the leader's monotonic clock, because a
clock step must not turn a retry into a duplicate.

A client of 0.1.0 cannot continue. It derives ids from the partition that it addressed, and takes one revision for a whole
request. A parent could number the records and forward them, but the children can be at different revisions, so it would
have to take part in every later change. Refusing its requests as invalid would keep the client alive, and would invite
programs to drop good records. So it gets 3 s to collect its receipts and then a final error.

## The state

| Option | Outcome |
| --- | --- |
| Copy at the gate | The pause grows with the state. |
| Copy during the preparation | Activation would take as long as the copy, and updates in between need a second mechanism. |
| Split in place on the same replicas, then move | Not built. A merge must first bring its parents to the same replicas, 3 to 5 partitions needs every parent at every child, and a child's log would depend on its parent's until its first checkpoint. |
| Start the children empty, and fetch keys on demand from the finished parents while a scan copies the rest | Chosen. It handles any pair of counts and any placement. |

A parent's state is final once its last barrier has committed, and a child adds only entries that it lacks. So the copy
stores no progress, and a new primary starts it again. That fails only if the child deletes an entry, which a repeated scan
would restore with windows that were already emitted. Eviction therefore waits until the control plane has released the
parent.

One lookup for each entry would limit a lane to one entry per round trip, so a lookup includes the buffered entries after it.

The first run with 8M keys used 440 MB of a server's 512 MB, and stopped for good: three children shared the parent's server,
and the parent is released only when they have finished. Placing children away from the parent would unbalance every small
state, and the leader does not know state sizes. So a child that runs out of memory reports that, and the leader moves it.

`deduplicate` compares any fields across keys, so its junction is not partitioned. A junction with several ingestors is not
either: a change of one ingestor's count would move state that the others use, and put their flows in scope.

Flushing open windows takes time in proportion to their number, and makes them partial. A repartition alters no logic, so it
keeps them, as a rename does. Each window entry names the partition that emits it, and the import rewrites that.
