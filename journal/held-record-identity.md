# Identity, splits and `partial` in `window` and `sort`

## Problem

A held record borrowed the id, revision and partition of whatever released it (state-50, history-71, public-2). Only the outputs of one
partition were ordered, so each key had an owner and each partition an epoch (K8). A split visited every key at the gate (scale-5).
`partial` came from the graph's history, which missed history-80, history-92 and promise-4.

## Ids

Rows behind a holder have a `Provenance`: seven packed columns. Other batches have none, and their encoding is unchanged. The
`binary` sink format is unchanged too, because its writer cuts such rows into blocks of one partition and revision.

| Window id | Verdict |
| --- | --- |
| The holder's partition and record number | The timing of a sweep decides the numbers, so they depend on batching. A window that fails in a later step has no number. A restored backup needs a gap of its own. |
| A counter of opened windows | Independent of batching, but not of the interleaving of partitions. It needs the same gap. |
| A hash of key, start and part | A part counter must survive the key's expiry and a reset. |
| **The first record's id, and the junction** | No new uniqueness argument. A preview matches windows by it, and a dead letter still names an ingestor. It costs the id in each open window. |

The first record's id alone is wrong: with `keepWindows`, a sink can get a 1-minute window from one junction and then a 15-minute
window with the same first record from another, without a path suffix.

## Lazy splits

Each window stores the stream revision of its opening, and the table counts windows by revision from the value headers. Standbys and undo
get those counts without further code. A split appends one range to `StreamHistory`. An old part must leave through the old steps and schema:

| Option | Verdict |
| --- | --- |
| Drain whenever the junction is edited | O(keys) at the gate, and drains a `sort` for an edit of a filter beside it, against S2. |
| The engine retains old programs | Input segments could not retire until the state allows it, which ties the control plane to the store. |
| **The barrier stores the definition and the step's input schema in the state** | Any primary compiles it again on a worker. Sorted records use the same ranges. |

## `partial`

The former rule bounded the doubt by the key's first record plus `lateness`. It fails if that record is itself late (history-80), and if a fast
clock has opened a future window elsewhere, which makes no other record late. The only bound that holds is the change's ingest time plus
`maxClockSkew`. Applied to every key, it would mark ten minutes of all windows after each edit. So it applies only to keys that were not
seen between the previous input change and this one. "Has an entry" is not enough: a canary can move a key away and back.

The cost: after any input change, the backfill of a key that is new to the step is partial. The bound assumes that the key's former window had no larger
`maxClockSkew`. A new window behind a new `sort` sees an input without history, so the bound travels in the provenance.

## Progress of a chained window

One stream orders a key's complete windows, but an idle split can emit time 70 of one ingestor while another is at time 1. A flag "proves no
progress" would starve the later window once that ingestor is gone for good. Each row therefore has the last ingest time of its lagging inputs, and the later
step applies its own `idleTimeout`. This has no limit of 32 ingestors (state-12).

## `maxHoldTime`

The default, `lateness + idleTimeout + maxClockSkew`, is the longest that a live key needs. A release by it counts as a drain. Otherwise the
new default would turn a slow backfill through a second ingestor into dead letters in stored graphs.

## Cost

`OperatorBenchmark 200000 1000 zipf`, alternating, on a shared machine; the last of three passes in each of three runs, before the
window's end was shortened by 5 bytes.

| | 0.3.0 | New |
| --- | --- | --- |
| Stateless, ns per row | 46, 33, 30 | 28, 59, 25 |
| `window`, ns per row | 424, 375, 475 | 376, 474, 483 |
| `window`, delta bytes per row; bytes per key | 81; 178 | 87; 199 |
| Emitting all windows, ns per key | 2,283, 2,209, 2,716 | 1,427, 1,774, 1,793 |

## Counterexample to S5's right

Read literally, every split needs the right to the window's pipeline. Then `lab` attaches a window to `north.clean`, and no token of `north` can edit or revert
that junction any more: a split is forbidden, and so is `keepWindows`. `ScopeCheck` therefore exempts a junction that is downstream of the edit, as before.

## Wrong guesses that later runs showed

- **"A key that was here before the change is whole."** The simulator's seed 285 moved only some records of a key, through a second ingestor. The step cannot see that.
  Doubting every key after every edit would make a running backfill partial at each filter edit. So the planner flags only a change that connects an existing ingestor, or edits
  the selection of another window differently (`RecordMoves`). The move can take several changes, so an edit that may widen a selection also counts if the ingestor has another, unchanged window,
  or has had one (`outlivesWindow`). A new ingestor with a new window, added after the change that deleted its predecessor, is a new pipeline, and its windows are complete.
- **"An O(1) gate ends scale-5."** The gate took 8 ms, but new windows queued behind the 2,000,000 old parts at the sink: the original script measured 8,965 ms. `SweepPacer` keeps the sweep within 512 KiB of the
  consumers that follow it, with at least one step in 100 ms. The largest latency was then 283 ms, with a probe that searches all new output. Each is one run at a load average above 40.

## What S2 costs

state-6 edits a filter between a `sort` and a `state`, so it drains. Four older readings, which the former rule made dead letters, now pass and are counted: the deltas still sum to
the true 90, but one is -70.

## A key that only looks idle

In seeds 1537, 688 and 1337, a later `sort` released a record by `idleTimeout` while an earlier one still held older records of the key, which then became dead letters.
A row from another holder that is late only through an idle release now passes and is counted.

## Ingest time behind a holder

Rows have the ingest time of their emission, as in 0.3.0. Their arrival time would make `deduplicate` and `expireAfter` independent of the `sort`. But eviction downstream would then have to
wait for the oldest held arrival, which no entry carries, and a later window needs the emission time for `idleTimeout`. The manual states the rule.

## The limit in `UnfinishedDrainTest`

The test allowed 10 s for 20,000 windows to reach their sink, and now allows 20 s. The drain takes 3 s, and the later window emits all its parts in five steps at once. The test's cluster has
slices of 100 bytes. Each window now has a position, so its entry is sliced like any other, into deliveries of 2 rows, at 2,200 rows/s and 12 s in all.
