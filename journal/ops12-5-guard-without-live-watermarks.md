# ops12-5, ops12-6: a guard passed changes that lost records to a watermark or a session's length

**Found by** an independent test of the guards. Both were remainders of [J27](J27-drops-on-temporary-state.md).

**Symptom.** A change made every reading of 20,000 meters late, and another filtered out every long session. Both guards passed.

**Cause.** Temporary state has no watermark or session for a key outside its first sample, and neither counted as state.

**Fix.** If a change edits a window or its time, `RetimedWindow` reads the live count of the route `late` at the end. A session's `windowStart` and `windowEnd` count as state.

**Tests.** `GuardTest`: `countsTheLiveLateRecordsOfARetimedWindow`, `passesNoFilterOnTheLengthOfASession`.

**Cost.** These guards end as `failed` and revert nothing, because the live counts do not show what the former version would have done. So does a harmless edit of a window during a burst of late records.
