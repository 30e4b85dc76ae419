# storage-11: the status called a flowing pipeline stopped

Found by an independent test of storage and membership.

**Symptom.** With two of three replicas declared lost, every node was "stopped" while records arrived.

**Cause.** `NodeHealth` required a majority of all replicas.

**Fix.** It applies the commit rule, in which the remaining replicas suffice.

**Cost.** None.

**Test.** `StatusEndpointsTest.reportsNoOutageIfTheMissingReplicasAreDeclaredLost`.
