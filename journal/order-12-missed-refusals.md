# order-12: `apply` missed changes that can reorder

An independent test of the fixes for order and renames found it. The preview looked for a moved emitter under its old name, and refused a shared sink only if two emitters were behind a `sort`.

It now follows the node's key, and one sorted branch suffices. The third case, a backlog upstream, was operator-3.

Test: `MovedBacklogTest.keepsTheOrderAtAKnownAliasAndRefusesAPossibleOne`, for the rename.
