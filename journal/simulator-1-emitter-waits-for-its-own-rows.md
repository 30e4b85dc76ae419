# simulator-1: an emitter of a shared sink waited for its own rows for ever

The whole-cluster simulator found it, in about 3 of 100 seeds, just after the fix of [order-10](order-10-sort-in-another-revision.md). No release has it.
After a change had removed a window or a `sort` before an emitter that shares its sink, that emitter delivered nothing more, and the change never retired.

An emitter that receives all records of the others waits until every row from before that revision is delivered. Its segment
behind the window is no member of the shared sink, but its lane reports those rows too. They waited for that condition, which included themselves.

Rows from before that revision now take their turn like any other member's. It costs nothing.

Test: `SharedSinkTest.deliversTheLastRowsOfARemovedSort`.
