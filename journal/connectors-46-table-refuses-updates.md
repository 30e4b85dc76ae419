# connectors-46: a reprocess stalled on a table that accepts no UPDATE

**Found.** An independent test of the connector fixes.

**Cause.** The fix of K10 sent that statement even if no row matched.

**Fix.** It is sent only if a stored row differs, at the cost of a query per batch of corrections.

**Test.** `PostgresSinkTest.repairsMissingRowsInATableThatRefusesUpdates`.
