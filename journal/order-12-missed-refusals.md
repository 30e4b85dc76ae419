# order-12: `apply` missed changes that can reorder

An independent test of the fixes for order and renames found it. The preview looked for a moved emitter under its old name, and refused a shared sink only if two emitters were behind a `sort`.

It now follows the node's key, and one sorted branch suffices. A third case remains, as part of K9: the preview misses a backlog that waits only at a junction upstream.

Test: `MovedBacklogTest.keepsTheOrderAtAKnownAliasAndRefusesAPossibleOne`, for the rename.

**Cost.** The preview refuses more changes.
