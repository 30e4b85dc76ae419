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

**Open.** The list starts at feature level 2, and ends with the emitter. `testing/known-bugs/run.py connectors-49` now
deletes and adds the emitter; its former case is the run with `--control`.
For an emitter of level 1, the list starts one revision before its first change of fields at level 2.
It does not record which columns an earlier correction wrote.

In those cases the value may be another program's, so it stays. A replay that changes such a row now counts a failure that names the
column (`PostgresSinkTest.reportsAValueOfUnknownOriginInACorrectedRow`). Reporting unchanged rows too would fail every replay into a
table with columns of other programs.
