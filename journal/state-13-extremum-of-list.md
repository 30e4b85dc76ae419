# state-13: `math.greatest(a, b, c) > 253` was accepted and failed on every record

An independent test of the junction steps found it. With three operands the macro calls the overload for lists, whose result
has no static type, so the `int` beside it was not converted.

The result now has the type of the list's elements. The node version selects this as for
[state-11](state-11-null-int-conversion.md), because a dead letter becomes an output.

Test: `ExpressionTest.evaluatesEachVersionWithItsOwnSemantics`.

**Cost.** None is known, and none was measured.
