# connectors-19, connectors-29: a reload of PostgreSQL made the sink commit asynchronously for up to 5 s

**Found.** A second independent test of the connectors, which lost acknowledged records in a crash after the reload.

**Cause.** The session set `synchronous_commit` only if it was off, and otherwise followed the server.

**Fix.** Each transaction fixes the server's current value for itself, or `on` for `off`. A first attempt did so for the session,
and kept `local` after a reload to `on`. A second renewed it every 5 s and left `local` alone, which missed a reload from that to `off`.

**Cost.** One more round trip per batch.

**Test.** `PostgresSinkTest.setsSynchronousCommitInTheSessionAlthoughItIsOn` and `followsEachReloadOfSynchronousCommitButNeverToOff`.
