# guards10-2, guards10-4: two faults of the live drop check

**Found by** an independent test of the fix of J27.

**Symptom.** A threshold above the temporary state dropped every record and passed. The edit of an unread constant ended as `failed`.

**Cause.** Samples without an output expected none. Unread fields were pruned only in junctions upstream.

**Fix.** Without sampled outputs, the live share before the change counts. For a filter, the junction's own steps are pruned too.

**Test.** `GuardTest.judgesAThresholdAboveTheTemporaryStateByLiveCounts` and `passesAnUnreadEditBeforeAFilterOnLongLivedState`.

[A later fix](J27-drops-on-temporary-state.md) replaces this check, and covers guards10-3 and guards10-5.
