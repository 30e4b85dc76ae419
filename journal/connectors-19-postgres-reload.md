# connectors-19: a reload of PostgreSQL made the sink commit asynchronously for up to 5 s

**Found.** A second independent test of the connectors, which lost acknowledged records in a crash after the reload.

**Cause.** The session set `synchronous_commit` only if it was off, and otherwise followed the server.

**Fix.** The session always sets it, to its current value or to `on`.

**Cost.** A reload to a stricter level reaches the sink only at its next connection.

**Test.** `PostgresSinkTest.setsSynchronousCommitInTheSessionAlthoughItIsOn`.
