# connectors-67: a PostgreSQL sink ended another sink's session behind PgBouncer

**Found.** An independent test of the fix of connectors-64.

**Cause.** A sink identified its previous backend by process id and start time, which stay the same when a pooler gives the backend
to another client.

**Fix.** The backend holds an advisory lock with the sink's random key, which the pooler's `DISCARD ALL` releases. Only a holder is
ended. That costs one lock per connection.

**Test.** `PostgresSinkTest.leavesAFormerBackendRunningWhoseSessionWasReset`.
