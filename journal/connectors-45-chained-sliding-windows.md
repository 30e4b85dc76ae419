# connectors-45: sliding windows behind another window still overwrote each other

**Found.** An independent test of the connector fixes.

**Cause.** The first window's bound counted as the time of the second.

**Fix.** A sliding window discards the earlier bounds.

**Test.** `KeyTracingTest.tracesAComputedBoundUntilASlidingWindow`.

**Cost.** None is known, and none was measured.
