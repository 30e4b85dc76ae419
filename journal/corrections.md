# Corrections: resample, correctFor and upsertKey

Problem: with `sort` and `state`, 46 backfilled reads became dead letters, and 4 of 12 daily totals were wrong by up to 27%.
This entry was written after the code. The rejected options were estimated, not built.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Where old reads and windows live | Pages in the step's history table, with a run-length directory in the key's entry. A test bounds a record's delta at 500 bytes with 360 retained windows. | One entry: each record would write about 23 KB for three days of quarter-hour windows. |
| Kind of step for `resample` | Stateful, like `state` with `explode`. Outputs keep their read's id and revision. | A stream of its own: it holds nothing, so splits and drains would be pure cost. |
| Which intervals a late read emits | All between its neighbors, so a gap has one version number. | Only changed ones, which needs a version for each interval. |
| Order under `upsertKey` | Skip a record only if the row proves that it is newer. A wrong skip is permanent, and a wrong write ends with the redelivery. | A position column in each table. `_revision` as the order, which is wrong with two ingestors. |
| The route `late` at such a sink | A dead letter. | Refusing `inputs: [daily]`, or dropping the record silently. |
| Expiry with `correctFor` | Never by default. | 30 days: a meter that returns later would overwrite its last day with a second part. |

The first comparison with the reference evaluator failed once. The reference was wrong: its undo missed a read that the removal of an inner read had changed.

## Unused tables

Each server asks the leader for the used tables twice an hour, and counts ages in memory. File times were rejected, because a clock step or a downtime would
expire a table that was just uploaded. Control servers stop offering an unused table to repairs after 12 hours, or they would restore each other's deletions for ever.
A plan renews an old table on a majority, because the leader can plan from a parsed copy whose files are gone.
