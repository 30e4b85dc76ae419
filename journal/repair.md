# Repair and preview

## Problem

Operators must move, rerun or drop records that the promises bind to an earlier revision, often while the sink is dead,
without a second delivery protocol and without slowing live records.

## Backlogs: replace the segment's version

Two designs were considered for a redirect. Overriding the sink settings under the old destination's key is the smaller
edit, but a later rollback to that destination would then change the address of an open connection, which
`SinkConnection.updateSettings` does not allow. Replacing the closed segment's node version has no such case, and is also
what a reprocess needs, so both use it. The task prefers the slice's signature to the barrier's, and a new generation
restarts it from its committed cursors.

A replaced segment waits for its [predecessors](order-per-sink.md) at the new destination.

A discard is bounded by segment and by partition position. Ingest time depends on clocks, and a bound on the revision
would never end for an ingestor that later changes leave out of scope.

At first, every discard of a removed stateful junction's last consumer also discarded the junction's backlog, so that a
costly junction would stop. The simulator found missing dead letters in 12 of 100,000 seeds: the skipped records are never
evaluated, and the operator had named only the emitter. Evaluating them for their failures would keep the cost that the
discard is meant to end, and excusing the letters in the checker would allow a loss that no command had requested. So only
`--all` extends upstream. Its question and its audit record say so, and it spares a log whose records a stateless junction
without consumers has yet to check.

## Replay, preview and tap: outside the tasks

They read log entries through the inspector and evaluate them on bounded threads of the answering server, so they hold
no cursor and no task waits for them. A replay's progress is a value that the client passes back. A job on a server
would need replicated progress to survive that server; the price is that a replay stops with its client.

On a local cluster of three data servers, with the machine's load average above 60 on 32 cores:

| Case | Result |
| --- | --- |
| Replay of 1,000,000 records at the default limit of 50,000 a second, with the emitter's primary killed after 10 s | 21.6 s; 1,000,000 deliveries with distinct ids |
| `plan` of a filter with 401 emitters downstream | 2.1 s for the whole command; complete preview on 246 records |

The effect of a replay or a preview on live latency has not been measured.

## Bugs found

- A change that only added emitters had no preview, because the current graph had no flow in scope to sample. A manual
  run found it. Both sides now include everything upstream in either graph.
- A record that failed under the new logic of a reprocess would have vanished, because the junction's own task had
  passed it long before. A design review of the dead-letter path found it. The emitter now writes those dead
  letters.
