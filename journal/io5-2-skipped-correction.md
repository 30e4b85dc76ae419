# io5-2: a replay reported 0 failures although its UPDATE had changed no row

**Found by** an independent test of the connectors.

**Symptom.** Under row-level security, or with a trigger that returns NULL, 50 of 50 rows kept the bad value.

**Cause.** `RowCorrection` decided from column privileges alone.

**Fix.** In a table with triggers or policies, `UpdateCheck` compares the rows again afterwards. Where a corrected row can still differ, as with a trigger on INSERT, a varying default or an unreadable column, it repeats the update in a savepoint and counts the rows that this skips.

**Test.** `PostgresSinkTest.reportsOnlyTheCorrectionsThatATriggerSkips` and `reportsAResetThatAPolicySkips`.

**Cost.** Up to three more statements for the fields and for each reset column, in such tables only.

**Why no generator reached it.** Tables are written by hand in these tests.

**Later.** [connectors5-5](connectors5-5-postgres-triggers-miscount.md) replaced the repeated update for fields.
