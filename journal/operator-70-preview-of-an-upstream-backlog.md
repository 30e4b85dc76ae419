# operator-70: the plan of a move omitted the backlog at a stateful junction

An independent test of the repairs saw none, or 16, of 100 waiting records in the preview. It summed only the emitter's own cursors. It now
counts as the status and `backlog show` do, and a backlog's age includes those records. The refusal of a possible second name for a sink (K9) therefore sees that backlog too.

Test: `ConfirmedCommandTest.previewsAMovedBacklogThatWaitsAtAStatefulJunction`.

**Cost.** None is known, and none was measured.
