# admin-1: `declare-lost` halted the control majority

**Found by** an independent test of the recovery procedures. With a backlog of a replaced ingestor behind a stateful junction, each leader that got the command halted.

**Cause.** `LossEditor` read the `NodeRecord` of every flow's ingestor, but a flow behind a log outlives that node. The exception escaped the controller's event loop, and the client repeated the command at the next leader.

**Fix.** The partitions and barriers of a released ingestor come from its flows. Also, a command or call that throws is logged and refused with 409: the leader rebuilds its speculative state from the
decisions in flight. In the simulator such a refusal fails the run.

**Tests.** `DeclaredLossTest.continuesBehindABacklogOfAReleasedIngestor`, `DecisionProposerTest.refusesACommandThatThrowsAndKeepsTheDecisionsAroundIt`.

**Cost.** None in normal operation.

**Why no generator reached it.** No random run declared a loss, because its checkers expect every record. `CommandProbe` now runs the commands on servers, nodes and backlogs on copies of the random runs' states.
