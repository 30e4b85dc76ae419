# connectors-39: the PostgreSQL sink acknowledged a commit that no standby had

**Found.** An independent test of the connectors.

**Cause.** A canceled wait for the synchronous standby ends with success and a warning, which the sink did not read.

**Fix.** That warning ends the session. The next one waits for the standby when it creates its staging table.

**Test.** The cancellations in `PostgresSinkTest.leavesNoBackendAfterATimeoutWithoutTheSynchronousStandby`.

**Cost.** The sink reconnects, and waits for the standby.
