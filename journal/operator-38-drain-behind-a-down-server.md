# operator-38: a drain stalled while the only server of another zone was down

Found by an independent test of the operator's tools.

**Symptom.** Some replicas stayed on the draining server.

**Cause.** Only the first replica that should leave was considered. That was the one that was down, which had no replacement
in its zone.

**Fix.** Each is tried, the draining and lost ones first.

**Cost.** None.

**Test.** `PlacementTest.drainsAServerWhileTheOnlyServerOfAnotherZoneIsDown`.
