# J27: a guard gives a verdict without evidence

A review of the documented limits found that a guard passes without any record, and that other data after a schema edit can cause a revert.

**Cause.** No finding counted as a pass, and an estimate from earlier records counted as a comparison.

**Fix.** A guard without a compared record ends as `failed`. An estimated drop causes a revert only if the new logic also loses the records from
before the change, and otherwise ends the guard as `failed`. Still open: a sample can miss a rare failure, and temporary state can differ from
long-lived state.

**Test.** `GuardTest.failsWithoutAnyRecord` and `distinguishesOtherDataFromADropAfterASchemaEdit`.

**Cost.** `apply --watch` exits with 1 on an idle pipeline. A bad change that also changes a field's type is reported and not reverted.

**Why no generator reached it.** No random run had a guard.
