# suspects-4: a filter on a read's field broke the sum of changes

**Found by** an independent test of suspected faults.

**Symptom.** `filter: status == 'ok'` between a `resample` and a sum of `change` gave -7,700 Wh for 400.

**Cause.** Each version has the fields of the read that caused it. `CorrectedFields` marked only those that the step writes.

**Fix.** Every field counts as corrected except the key, the bounds, and what is computed from the key alone. Such a graph is refused, because no version can retract one that the filter passed. A stored node keeps its problem until it is edited, and a revert or rollback is exempt, so no operator is locked out.

**Test.** `CorrectionCheckTest.refusesAStepThatCountsEveryVersion` and `acceptsAFilterOnAFieldThatOnlyTheKeyDetermines`.
