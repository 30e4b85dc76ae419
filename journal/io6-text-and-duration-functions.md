# io6-3 to io6-6: `format`, `join`, `indexOf` and durations gave wrong values or failed

**Found by** an independent test of the expressions.

**Symptom.** `format` rounded an 18-digit id beside a double. `join` wrote a null as `NULL_VALUE`. `indexOf` failed on an empty text, and `duration` on a fraction of over six digits. `getMinutes` of -3,599.75 s was -60.

**Cause.** Every list literal had its ints converted to meet its doubles. The other four are in cel-java.

**Fix.** The expression versions 3 and 4 rewrite those calls. A stored junction keeps its version until its steps are edited, because its backlog is recomputed after a failover.

**Test.** `ExpressionTest.correctsTextAndDurationFunctionsOnlyInANewVersion`, which also asserts the former results.

**Why no generator reached it.** The differential test compares the kernels with cel-java, so it cannot find a fault that cel-java has.
