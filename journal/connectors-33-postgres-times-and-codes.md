# connectors-33: PostgreSQL rounded some time strings, and a custom error code blocked the emitter

**Found.** An independent test of the fixes of connectors-7 and connectors-9. It also saw exact values rejected.

**Cause.** Both fixes listed patterns, and the server knows more.

**Fix.** The server compares each string's cast to its column with that to the widest type. Any `RAISE` whose code is not
transient rejects its record. Array elements are read with their quoting.

**Cost.** A query per batch for each string field in a date or time column that can lose a part.

**Test.** Added cases of `PostgresSinkTest.rejectsOnlyAValueThatItsColumnWouldChange` and `rejectsARecordOnWhichATypeOrATriggerFails`.
