# suspects-10: a nested record's alias was ignored if another field shared its prefix

**Found by** an independent test of the connectors.

**Symptom.** 10 of 10 records lacked `reading_wh`.

**Cause.** `isRead` accepted a name for any path with that prefix.

**Fix.** It looks for the member that the path names.

**Test.** `RegistryDecodingTest.resolvesTheAliasOfARecordWhoseNameStartsAnotherField`.

**Cost.** None.

**Why no generator reached it.** Schemas are written by hand in these tests.
