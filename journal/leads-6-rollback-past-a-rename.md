# leads-6: a rollback past a rename reset a junction's state

An independent test renamed a stateful junction, later removed `renamedFrom` or renamed it again, and rolled back. The total
started again at 1, or the rollback was refused with advice that it could not follow.

A draft matched nodes by name, and the planner undid a rename only through the current definition's `renamedFrom`.

The leader now traces every node of the target revision through the renames in the history, and the draft's `put` names the
node that it continues. That also works if a name has passed to another node, or if two nodes have exchanged their names, so
`GraphUpdate` removes all replaced nodes before it adds any. Writing `renamedFrom` into the definition was rejected, because
a rollback must restore definitions as they were submitted. A leader of 0.2.0 traces nothing, and its drafts behave as before.

The trace costs one pass over the changes that the draft reads anyway.

Tests: `NodeIdentityTest.keepsTheStateInARollbackPastTwoRenames` and `exchangesTwoNamesInARollbackAndInItsRevert`.
