# connectors-7: some errors of one record blocked a PostgreSQL emitter

**Found.** An independent test of the connectors: a trigger's failed lookup for one meter held back all later records,
despite `onReject: deadLetter`.

**Cause.** Only four patterns of SQLSTATE counted as errors of a record.

**Fix.** The classes 20, 21, 44 and P0 count too, and so does a syntax error that a type's input function raises during
`COPY`. An error such as a missing table in a trigger is still retried, since every record gets it.

**Cost.** None.

**Test.** `PostgresSinkTest.rejectsARecordOnWhichATypeOrATriggerFails`.
