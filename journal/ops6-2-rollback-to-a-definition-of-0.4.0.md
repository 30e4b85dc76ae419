# ops6-2, ops6-3: rules of 0.5.0 refused or stopped definitions of 0.4.0

**Found by** an independent test of the upgrade.

**Symptom.** A `rollback` or `revert` to a lookup whose `validFrom` names no column, or to an option list with a comma, was refused. So was an edit upstream of that lookup. A stored lookup with a `dateOrder` against its `timeFormat` stopped its pipeline.

**Cause.** The new checks ran for every planned node, and one ran whenever the table was read.

**Fix.** One rule in `NodeResolver`: logic and options that a change keeps or restores are checked as stored ones are. A stored table falls back to `timeFormat` alone.

**Test.** `StoredRulesTest` and `InitialTableRulesTest.runsAStoredTableWhoseDateOrderContradictsItsTimeFormat`.
