# operator-22: a backlog could not be repaired once a relay had its emitter's name

An independent test of the operator's tools got "Expected an emitter" from `backlog show`, `redirect` and `discard`. The API
checked the kind of the newest node with that id, although the command itself would have found the removed emitter.

Each command now asks the leader for the nodes of the kinds that it accepts. It costs nothing.

Test: `NodeIdentityTest.redirectsTheBacklogOfAnEmitterWhoseNameARelayHasTaken`.
