# leads12-1: a PostgreSQL server at its wraparound limit rejected valid records

**Found.** A lead of an independent test of the connectors. On a real server at that limit, each record on an open connection was rejected.

**Cause.** PostgreSQL uses SQLSTATE 54000 both for an oversized row and for limits of the server.

**Fix.** `ErrorClassifier` retries the errors of the routines that check transaction ids, multixact ids, a relation's size and the `NOTIFY` queue.
Only the first was reproduced. The other names are from knowledge of PostgreSQL's source, and a wrong one has no effect.
A list of the routines that reject records would be open-ended, and each omission would block an emitter.

**Cost.** None. A trigger that raises a data error for every record still rejects them.

**Test.** `PostgresSinkTest.holdsBackRecordsAtTheWraparoundLimit` fails without it. `rejectsAValueThatIsTooLargeForItsIndex` covers the code's other use.
