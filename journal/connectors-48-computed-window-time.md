# connectors-48: late records merged if their time was computed from a bound

**Found.** An independent test of the connector fixes.

**Cause.** Only plain copies were traced.

**Fix.** A field whose expression names a bound counts as one.

**Test.** `KeyTracingTest.tracesAComputedBoundUntilASlidingWindow`.

**Cost.** None is known, and none was measured.
