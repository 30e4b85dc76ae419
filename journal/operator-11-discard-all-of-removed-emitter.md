# operator-11: `discard --all` of a removed emitter left its removed junction running

Independent tests of the operator's commands and of hostile loads (stress-3) deleted a pipeline and discarded its emitter with
`--all`. The junction kept its backlog, its state and a core. The state machine inferred `--all` from the command's positions,
and a removed emitter has none. A removed stateless junction was never included (K32).

The command now has a flag, and `UnreadNodes` finds the removed stateless nodes that no consumer needs. Both need feature level 2.

Test: `ConfirmedCommandTest.discardsARemovedJunctionWithItsRemovedEmitter`.

**Cost.** One more field in the command, from feature level 2.
