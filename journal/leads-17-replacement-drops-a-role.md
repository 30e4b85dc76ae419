# leads-17: a replaced control server lost its data role

Found by an independent test that followed the manual.

**Symptom.** The replacement stayed `recovering`, and one further failure stopped every log.

**Cause.** `cluster add` took the roles from its options alone, while the replicas stayed assigned to the name.

**Fix.** An existing name keeps its roles.

**Cost.** `cluster add` can no longer remove a role; editing `server.yaml` still does.

**Test.** `ClusterCommandTest.keepsBothRolesOfAReplacedServer`.
