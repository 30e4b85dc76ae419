# connectors-11, K12: a paused server blocked its successor in PostgreSQL

**Found.** `ConnectorContractTest` failed now and then, and an independent test of the connectors repeated it with SIGSTOP
under load: the emitter failed over, but stored no row until the old process ended.

**Cause.** Uncommitted rows lock their ids. The successor ended only sessions whose last statement was a direct `COPY`, not
those that had run the `INSERT` or the check of the columns.

**Fix.** After a lock timeout, the writer ends every Penstock session of its user that holds a write lock on the table and
has waited 500 ms for its client.

**Cost.** A writer that was only slow loses its transaction and sends the rows again.

**Test.** `PostgresSinkTest.endsTheSessionOfAServerThatPausedAfterALaterStatement`.
