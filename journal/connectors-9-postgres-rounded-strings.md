# connectors-9: PostgreSQL columns rounded `string` fields without `allowRounding`

**Found.** An independent test of the connectors: five of five values were changed, one of them into the next year.

**Cause.** Time columns were checked only for `timestamp` fields, a decimal needed a leading digit, and `money` and arrays
had no check.

**Fix.** `TimeText` finds the fractions, zones, times and dates that a column would discard. `money` is checked for two
decimals, and an array by its elements. Ranges, composite types and extension types are not checked.

**Cost.** Such records are now rejected unless `allowRounding` is set.

**Test.** `PostgresSinkTest.rejectsOnlyAValueThatItsColumnWouldChange`.
