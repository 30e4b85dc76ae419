# How a guard decides

## Problem

A filter that dropped 95% of the readings committed without an objection, and nothing noticed. A guard must revert such a change within
10 s, but never because traffic is bursty, idle or stalled, and it may add nothing to the record path.

## Options

Only the last was built. The others were rejected by counterexample, not by measurement.

| Option | Result |
| --- | --- |
| Compare the tasks' live ratios of outputs to inputs before and after the barrier | A burst ten times the usual rate divides a window's ratio by ten. A backfill of duplicates or a site with invalid readings looks like a bad filter. Counters restart with each failover, and an idle pipeline has no baseline |
| Evaluate both versions in the live task | Exact, also with state, but doubles the cost of every record in scope |
| Repeat the preview, from empty state each time | Misses `deduplicate` on too few fields, because one second of records has each key once |
| Sample the logs, and evaluate the current graph and its revert on lasting scratch state | Chosen. No baseline, so a new leader or sampler needs no memory. It cannot see the sink, so rejections use per-revision counters of the emitter |

## Details that were not obvious

- The comparison is between the current graph and the current graph with the revert, not between revisions N-1 and N. That handles later changes of
  other nodes, and finds out early that a revert has become invalid.
- A guard of 10 minutes sees no output of a 15-minute window, and a bad filter barely changes the number of windows. So held rows are flushed
  from a copy of the scratch state, and the sum of `recordCount` is compared too.
- The revert's commit ends the guard in the same decision. With a second command, a reader could see the old graph and `watching`.
- The reason names a failing record's id and not the error, because errors quote values and every token can read the history.

## The preview's threshold

It objects above one half and from 20 lost outputs. The guard's 20% would make an ordinary new filter need `--force`, which trains operators to pass it always.
