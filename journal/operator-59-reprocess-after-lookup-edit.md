# operator-59: a reprocess lost the records that two lookup tables had exchanged

An independent test of the fix of [operator-44](operator-44-reprocess-after-filter-edit.md) divided a stream with two lookups that
drop, moved rows between their tables and reprocessed one emitter. Half of the records reached no sink, because the check took only
filters and routes for conditions.

A `lookup` with `onMissing: drop` is now a condition, and so is an `explode`, which drops a record with an empty list. `deduplicate`
passes the first record of every key, and a step that fails leaves a dead letter, so neither counts.

Cost: a reprocess after an edit of such steps before two emitters needs `allowMixedRevisions`.

Tests: `RecordSelectionsTest`, `RevisionMixTest.refusesToMoveRecordsBetweenExplodeSteps`.
