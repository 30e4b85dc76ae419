# connectors-40: without access to `pg_stat_activity`, a paused server blocked its successor

**Found.** An independent test of the connectors.

**Cause.** The successor needs that view to find the paused session.

**Fix.** Such a user's sessions end after 10 s of idleness in a transaction. That timeout does not cover `COPY`, so they always use
the staging table, which halves their speed for large batches.

**Test.** `PostgresSinkTest.writesAsAUserWhoMayNotReadTheActivity` checks the setting.

**Cost.** Half the speed for such a user's large batches.
