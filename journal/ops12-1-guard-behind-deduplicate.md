# ops12-1: a guard kept a bad filter behind `deduplicate`, and gave up early

**Found by** an independent test of the guards. It was a regression of [J27's fix](J27-drops-on-temporary-state.md).

**Symptom.** A filter that dropped 90% stayed, and its guard ended as `failed` after 7 s, if the change also edited `partitions`, renamed the junction, followed a revision with few records, or the junction was behind. An added aggregate failed too.

**Cause.** Missing live counts were a final ambiguity. The former version always needed counts from before the change. An aggregate that no step reads counted as selecting logic.

**Fix.** An unconfirmed drop ends a guard only once the junctions have passed the duration. If both versions have the same `deduplicate` and no other state, and the live ratio with the change matches the sampled one, the samples count for both. Unread aggregates are pruned.

**Tests.** `GuardTest`: `judgesAFilterBehindDeduplicateByItsCurrentCounts`, `waitsForTheLiveCountsOfAJunctionThatIsBehind`, `passesAnAddedAggregateBehindDeduplicate`.

**Cost.** An unconfirmed drop keeps its guard watching for the whole duration. A guard can revert a filter that drops only records which the live state, but not the temporary one, knows as duplicates.
