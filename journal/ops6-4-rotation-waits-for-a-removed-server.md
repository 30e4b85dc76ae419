# ops6-4: `rotate-token` failed after `admin decommission`

**Found by** an independent test of the manual's procedures. It waited 30 s for the removed server, and advised `--force`.

**Cause.** Every step of a rotation waited for the servers of `cluster.json`, which a decommission does not edit.

**Fix.** They wait only for control servers and for the data servers that the cluster lists. Editing the file was rejected: a decommission needs no access to it.

**Tests.** `RemovedServerTest`. It also refutes a lead of that test: `rotate-authority` issues no certificate to a revoked server, because `revoke-server` removes it from `cluster.json`.

**Cost.** One more request for each step.

**Why no generator reached it.** No random run rotates credentials. That gap remains.
