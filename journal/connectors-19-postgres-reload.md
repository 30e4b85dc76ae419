# connectors-19, connectors-29: a reload of PostgreSQL made the sink commit asynchronously for up to 5 s

**Found.** A second independent test of the connectors, which lost acknowledged records in a crash after the reload.

**Cause.** The session set `synchronous_commit` only if it was off, and otherwise followed the server.

**Fix.** Every 5 s the session sets it to the server's value, or to `on` for `off`. It leaves `local` alone: a first attempt
kept that after a reload to `on`, and an independent test lost rows in a failover.

**Cost.** A reload from `local` to `off` still takes effect for up to 5 s.

**Test.** `PostgresSinkTest.setsSynchronousCommitInTheSessionAlthoughItIsOn`.
