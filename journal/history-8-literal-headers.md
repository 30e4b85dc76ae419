# history-8: an edit of a literal header applied to the records of earlier revisions

**Found.** An independent test of client histories changed a unit in a junction and in a header together. Nine of ten earlier
records arrived with the old value under the new header.

**Cause.** Headers were settings of the connection, like the token.

**Fix.** An HTTP emitter's logic includes its literal headers, and each delivery carries them. Deliveries with different
headers share no request.

**Cost.** An edit of a literal header gates the emitter, and a backlog with a wrong header needs `backlog reprocess`. A
version of an emitter that 0.2.0 created has no headers in its logic, which caused
[connectors-31](connectors-31-first-header-edit.md).

**Test.** `StalledSinkTest.sendsEachRecordWithTheLiteralHeadersOfItsRevision`. It replaces the step of
`appliesEachSinkSettingToTheBacklogWithoutAGate` that expected a new header on the backlog.
