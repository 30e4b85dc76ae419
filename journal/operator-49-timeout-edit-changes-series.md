# operator-49: an edit of an upgraded emitter's `timeout` moved its points to new series

**Found.** An independent test of the operator's tools, after an upgrade from 0.2.0.

**Cause.** The stored logic has no `url`, so it always differed from the definition's, and the emitter got the new rules.

**Fix.** The comparison uses the logic that the edit really gives the emitter.

**Test.** `KeyTracingTest.keepsTheRulesOfAStoredEmitterThroughAnEditOfItsTimeout`.

**Cost.** None is known, and none was measured.
