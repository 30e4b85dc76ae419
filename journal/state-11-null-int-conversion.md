# state-11: `mean` of an optional `int` failed on null

An independent test of the junction steps found it, together with state-10: `==`, `!=` and `? :` failed where a null `int` met a
`double`. A window was marked complete without the readings that had become dead letters.

The checker wrapped the `int` in `double(...)`, which fails on null. Where a null is allowed it now inserts a conversion that
passes null through, and the result is optional if the operand is.

The node version selects this. A stateless junction is evaluated on several servers and again after a restart, so two releases
would disagree on whether a record is an output or a dead letter. The output schema can change too. `GraphNode.expressionVersion`
is 1 for a junction that is added, or whose logic changes, at feature level 2. It becomes part of the logic and
so of the signature. Raising it on other edits would widen their scope.

Cost: a junction from 0.2.0 keeps the bug until it is edited after `finalize-upgrade`.

Tests: `ExpressionTest.evaluatesEachVersionWithItsOwnSemantics`, `ExpressionVersionTest` and
`WindowCompletenessTest.countsTheRecordsWhoseOptionalIntHasNoValueForAMean`.
