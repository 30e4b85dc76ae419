# leads-16: `math.trunc` saturated at 2^63, and `in` did not fail on null

An independent test of open leads found both. cel-java truncates through a `long`, and `in` was a series of `==`, although the
manual lets only `==` and `!=` accept null.

The checker now replaces `math.trunc` by a floor or a ceiling, and makes a null on the left of `in` fail unless the list has the
literal `null`. The node version selects both as for [state-11](state-11-null-int-conversion.md): otherwise one server could pass
a record that another fails, and it would be neither delivered nor a dead letter.

Cost: a graph that relied on `in` being false for null gets dead letters after its next edit, and must test for null first. One
row of `ExpressionTest` asserted that result, and now asserts it for the initial version only.

Test: `ExpressionTest.evaluatesEachVersionWithItsOwnSemantics`.
