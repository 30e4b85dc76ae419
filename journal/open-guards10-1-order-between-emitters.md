# guards10-1: a third emitter ends the order between two that have one field

An independent test of the fix of [io9-1](io9-1-third-emitter-of-a-row.md) found it, and that fix caused it. Two emitters upsert `volts`, and an idle third one lacks it, is on another server, or is deleted. The lagging one then puts 190 over the newer 230.

A mark says that some emitter lacks the field, and not whether the row's writer does. The fix was kept, because without it a column of two disjoint branches is dropped in plain use.

Not attempted: store for each field the id suffixes of the emitters that lack it, and compare unless the row's `_id` has one of those. Emitters on different routes can have the same suffix.

`PostgresUpsertTest.keepsTheNewerValueOfAFieldThatTwoOfThreeEmittersHave` is the expected failure.
