# An oracle for held records

## Problem

promise-1 to promise-5 need no fault, yet the whole-cluster simulator passed on 2fb09093. Its generator and checker had the
product's own assumptions:

- Every window had a private emitter that was never rerouted, and the checker took that emitter's outputs as new records. A reading
  that reached no other sink, or one sink twice, was not a violation.
- No stateful step could read a `window` or a `sort`.
- Event times were in send order, or else the dead letters of a drained `sort` were permitted.

## Options

| Option | Result |
| --- | --- |
| Extend `ClusterRun` | Not built. Its checker needs the private emitter, which hides promise-1. It keeps diamonds, repairs, renames and replaced ingestors, and now expects the new ids, revisions and splits. |
| Predict every window exactly | Not built. With several ingestors, the moment of emission depends on timing, so the model would repeat the engine. |
| Make each reading recognizable in each output | Chosen, as `StreamRun`. |

A meter has one reading per second of event time, and a window sums one octal digit per second. So an output names its readings, also
after chained windows. The checks are:

1. Conservation, which knows no rule: a reading is in exactly one output at each sink and counter of its revision.
2. `StreamEvaluator` (S1, S5, S6): some choice of emission revisions, each before the next required split, explains all outputs of the reading, with
   the version of every junction on the path. Only this applies where a kept window, or a filter edited behind a window, sets conservation aside.
3. Ids and revisions equal the receipts (S1). No dead letter exists (S2). Every change retires (S3).
4. Order at sinks and counters (S2 to S4), `partial: false` (S7), and no split without a reason (S5).

## On the old code

The generator of commit "Let the generator choose another edit when the graph is full", on 2fb09093: 1,452 of seeds 1 to 2,000 fail, in 562 CPU seconds. Later
generators draw other runs from these seeds.

| Violation | Seeds |
| --- | --- |
| No revision explains the outputs | 1,163 |
| Id or revision is not the receipt's | 777 |
| A reading is lost | 584 |
| `partial: false` lacks a reading | 362 |
| A punctual record is a dead letter | 246 |
| A row is overtaken | 167 |
| A reading counts twice | 122 |

The first two include behavior that 0.3.0 documented. These seeds have the changes of the finds:

| Find | Seed | Change |
| --- | --- | --- |
| promise-1 | 846 | The only emitter of a window is pointed at the ingestor. |
| promise-2 | 980 | An emitter of another pipeline joins a running `sort`. |
| promise-3 | 1964 | A window is deleted, and its emitter is pointed at a running one. |
| promise-4 | 1155 | A canary route between windows selects other meters. |
| promise-5 | 842, with `SORTS,COUNTERS` | A counter moves behind a running `sort`, and its sink moves. 5 of 1,000 seeds with those features count a reading twice in a counter. |

`HeldRecordRewiringTest` scripts the five. Its six cases for them fail on 2fb09093, and the control, a backfill, passes.

## On the new code

| Find | Outcome |
| --- | --- |
| Counterexample to S5, by reasoning: filters behind and around a window swap their keys, and no destination leaves or joins | Such an edit splits. |
| A held record had a wrong record number if its batch was filtered upstream, so ids repeated | Fixed. |
| A key that a route moved between two running streams overtook its held records | Fixed. |
| `partial: false` after a part of a key's records moved, or behind a successor of the ingestor | Fixed. |
| A drain released later records of a lagging key's other ingestor (23 of 200 `sharedKeys` seeds) | Fixed. |
| Chained sorts made dead letters when the later one found a key idle | Fixed. |
| An ingestor that was announced in a scope got no barrier if a change only reordered inputs from two streams | Fixed. |
| An emitter passes a waiting one of its sink behind a `sort` (seed 859) | Open when this was written. |
| Two stalls, in which a change never retires (seeds 3451 and 3976) | Open when this was written. |

The checkers accept four behaviors that a strict reading would not:

- A change behind a second `sort` drains the first, which is wider than S2.
- While a flow waits for another path to its sink, older revisions pass it in send order, so that sink can be unsorted.
- A kept window that joins a later window can be late there.
- A new junction behind an ingestor that was deleted, and restored by a later change, is a new pipeline, so its first windows are complete.

My wrong guesses: the generator retried additions to a full graph for ever, which I first took for a slow checker. Most of the first
apparent stalls after faults were a timeout of 130 s, which is too short for a new primary's two heartbeat rounds.

A seed costs about 0.3 CPU seconds (`streams`), 0.9 (`sharedKeys`) or 1.3 (`cluster`) on a loaded machine. Each of the seven new planted bugs
fails a seed below 100.
