# connectors-49: a PostgreSQL correction keeps a column that the fix no longer writes

**Found.** An independent test of the connector fixes.

**Cause.** A correction sets only the columns of its fields.

**Fix.** Resetting all other columns would erase those of other programs. So the planner stores with the sink each field that the
emitter loses, and the revision (`FormerFields`). A correction of an earlier record resets those columns to their defaults.

**Cost.** A correction runs one more query for each such column, and the change that removes a field reconnects the sink.

**Test.** `PostgresSinkTest.resetsOnlyTheColumnsThatTheEmitterHasLostSinceTheRecordsRevision` and
`ConnectorScopeTest.retainsTheFieldsThatAPostgresEmitterHasLost`.

**Second fix.** The list ended with each change of the destination, even of `tls`. The emitter now keeps the lists of the last eight tables that it has left, and
continues one when it returns (`ConnectorScopeTest.retainsTheFieldsOfATableWhileTheEmitterHasOtherDestinations` and `retainsTheFieldsOfATableThatGainsTls`).

**Third fix.** From level 2, a change that deletes an emitter stores its lists in its `ChangeRecord`, and a later emitter with that id continues them. They count toward the
history's size, and expire with it (`ReaddedEmitterTest`).

**Open.** `testing/known-bugs/run.py connectors-49` shows a field that only an earlier correction wrote. Take a record from before the field existed, and a replay that was
interrupted while the emitter had it. In one run the replay wrote the column; in another it did not reach the row, and another program filled in the same value. The table and
Penstock's state are then equal, but only the first run allows a reset. Deciding it needs a mark in the row's transaction, for which the user's table has no column.

The same holds for another name or address, which can be the same table or one in which another program owns that column. An emitter with another id is such a program. Level 1 stored no
list, so for its emitters the list starts one revision before their first change of fields at level 2.

In those cases the value may be another program's, so it stays. A replay that changes such a row now counts a failure that names the
column (`PostgresSinkTest.reportsAValueOfUnknownOriginInACorrectedRow`). Reporting unchanged rows too would fail every replay into a
table with columns of other programs.
