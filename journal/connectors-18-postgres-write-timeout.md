# connectors-18, connectors-24: a PostgreSQL timeout missed writes, and left its backend running

**Found.** A second independent test of the connectors: a `COPY` that was not read blocked for good, and timeouts without a
synchronous standby used up `max_connections`.

**Cause.** The driver's timeout covers only reads, and a waiting backend does not notice its closed socket.

**Fix.** `COPY` runs on a virtual thread that is interrupted at the timeout or on new settings. The next session terminates
the backend of a broken connection (`BackendTracker`).

**Cost.** A thread switch per batch, and one query per connection.

**Test.** `PostgresSinkTest.replacesAConnectionThatStallsDuringACopyAndEndsItsBackend`.

Without a synchronous standby, backends still accumulated: a terminated one waited for the standby again when it dropped its
temporary table. The session's own setting is now `local`, and only the sink's transactions wait.
`leavesNoBackendAfterATimeoutWithoutTheSynchronousStandby` shows it.

The first version wrote nothing if the user could not read `pg_stat_activity` (connectors-30). Such a user's backends are now
left running (`writesAsAUserWhoMayNotReadTheActivity`).
