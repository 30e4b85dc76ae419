# state-10: `==` and `!=` failed on a null `int` that met a `double`

An independent test of the junction steps found it: valid records became dead letters after a `lookup` without a match.
[state-11](state-11-null-int-conversion.md) has the cause, the fix and its selection by node version.

Test: `ExpressionTest.evaluatesEachVersionWithItsOwnSemantics`.

**Cost.** None is known, and none was measured.
