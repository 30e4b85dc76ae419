# A request states what the cluster cannot observe about a sink

## Another host or scheme (K9)

The API resolved both names and sampled the lag, and the preview made a second, stricter check. Two addresses of one machine passed
the first, and `--preview-timeout=0` skipped the second. The leader now compares the two texts, and needs `redirectBacklog`.

A `revert` may not need a new property. Its draft could say `false`, which reorders if the two were one system, or `true`, which sends a backlog to
a system that its revision never named. So the change records whether it redirected such a move, and the draft repeats that.

Deleting an emitter and adding another at the new host is the same edit, but no backlog can follow. It needs a rename or `false`.

## Reprocess (operator-46)

The check asked the lanes what the sink had acknowledged, which misses a request that was stored without an answer. It now compares only
logic. Comparing filters and routes alone was rejected: a `set` that failed on even values and is fixed also changes which records pass.
The cost is `--allow-reorder` for a reprocess at a sink that never received anything, and for a stateful junction's own backlog.

## Emitters of one sink (K4)

The preview refused native sinks and emitters behind a `window` or `sort`, and the API accepted most of them. Those refusals are gone: a
native sink is one for each emitter, and a stream has record numbers. A dry run skipped the remaining order check, and now makes it.

## An incomplete preview

`apply` printed a note and committed, so a filter that silenced the 129th ingestor's sink passed. A higher limit would only move that.
It now needs `--force`. Two things keep that rare: new ingestors do not count, and the default time limit is 10 s instead of 3 s.

## A replay's cursor (browser-1)

A pattern accepted 18 digits, and a record number has 19 after a failover. The cursor and a discard's `end` are now parsed as numbers.
