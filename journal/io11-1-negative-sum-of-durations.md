# io11-1: a negative sum or difference of durations failed

**Found by** an independent test of the expressions.

**Symptom.** `(time - previous - duration('15m')).getSeconds()` made a dead letter of each early reading with milliseconds. The same difference worked in a comparison.

**Cause.** cel-java validates the result as a Protobuf duration, whose seconds and nanoseconds have one sign. A `java.time.Duration` always has positive nanoseconds. The kernels do not use cel-java.

**Fix.** From the current expression version on, the checker replaces both operators with internal functions, which have the same kernels. Stored junctions keep their failures until they are edited.

**Test.** `ExpressionTest.correctsTextAndDurationFunctionsOnlyInANewVersion`.

**Cost.** None.
