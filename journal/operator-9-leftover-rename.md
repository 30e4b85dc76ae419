# operator-9: a leftover `renamedFrom` blocked `revert` and `rollback`

An independent test of the operator's tools renamed a node, gave its old name to a new one, removed the renamed node, and could
not undo that. The restored definition still named the old id, which the planner took for a rename of the new node. Had the same
rollback deleted that node, the restored one would have taken over its state.

A draft now says that such a `put` continues no node, with the mechanism of [leads-6](leads-6-rollback-past-a-rename.md). It costs nothing.

Test: `NodeIdentityTest.restoresANodeWhoseFormerNameIsInUse`.
