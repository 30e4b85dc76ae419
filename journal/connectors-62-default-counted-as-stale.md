# connectors-62: a replay needed UPDATE for a column that had its default

**Found by** an independent test of the fix of connectors-49.

**How it showed.** After the removal of a field, a replay could not fill a gap in a table that accepts no UPDATE.

**Cause.** Every value other than null counted as stale, although the reset writes the default.

**Fix.** The value is compared with the default expression of the column or its domain.

**Cost.** The comparison evaluates that expression, so it advances a sequence.

**Test.** `PostgresSinkTest.needsNoUpdateForAFormerColumnThatHasItsDefault`.

**Open.** An earlier result of a default such as `now()` looks like a value that the emitter wrote, so it still needs an UPDATE
(`needsNoUpdateForAFormerColumnThatHasAnEarlierValueOfItsDefault`).

Such a row is now a counted failure whose message names the column, and the replay continues and fills the gap. Passing it would
report success for a row that may be wrong.

No fix is possible without UPDATE. If the emitter once wrote a time into that column, the table has the same row as if a correction had added it with
the default at that time. The first row is wrong and the second is right.
