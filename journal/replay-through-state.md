# Replay through state, and in the cluster

## Problem

What a bad filter dropped before `deduplicate` could not be replayed. A replay also stopped with its terminal, and defaulted to 50,000 records/s.

## Decisions

| Question | Chosen | Rejected without being built |
| --- | --- | --- |
| Who runs it | The leader gives each part to a partition's primary, and commits its progress every second | A task with cursors, which would pin the logs and share the live lanes |
| Progress with state | The number of entries passed. The merge order is a function of the logs, so a successor rebuilds the state and skips what was delivered | Checkpoints of the temporary state |
| Default warm-up | Everything since the state started | The step's `within`. A dropped record does not extend the duration, so with steady duplicates the phase depends on the whole history |
| A short warm-up | Refused without `allowPartial` | A warning, because wrong corrections overwrite right values |
| Installation | Pause, commit a reset, evaluate to its barrier, fill the new tables, resume. Each step can be repeated | Overwriting live tables, which leaves the keys that only the bad logic wrote. Copying before the pause, which needs a planner operation for a chosen state id |

## Measurements

6M readings, 40,000 Zipf keys, one partition, 8 cores for five servers and a Python sink. Reading, evaluating and delivering overlap. Their separate gains were not measured.

| Run | Stateless, M/s | With `state`, M/s | Other pipeline's p99 idle, stateless, with state, ms |
| --- | --- | --- | --- |
| 1 | 1.71 | 1.49 | 8.5, 10.6, 10.1 |
| 2 | 2.04 | 1.75 | 8.7, 8.4, 11.6 |
| 3 | 1.70 | 1.16 | 6.4, 10.8, 17.4 |

Each p99 is of only 300 to 450 records.

## Wrong guesses and open points

- A window's id was assumed to name its junction. It names the junction's log, so the first replay gave `/w~0`. `ScratchStream` restores the log of each key and revision.
- A window's id also names its first record, which a bad filter can change (`replay-1`). See `ids-of-corrected-windows.md`.
