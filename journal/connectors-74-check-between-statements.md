# connectors-74: a replay that moved a value to another column failed on a CHECK over both

**Found.** An independent test of the connectors.

**Cause.** One statement set the fields, and another reset the former column.

**Fix.** One UPDATE does both, for each set of stale columns. A table with a trigger keeps the separate statements, because a
trigger on INSERT may change the values; such a CHECK rejects the record there, and is named in the error.

**Test.** `PostgresSinkTest.movesAValueBetweenTwoColumnsOfOneCheck`.

**Cost.** None is known, and none was measured.
