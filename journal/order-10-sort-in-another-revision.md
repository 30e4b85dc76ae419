# order-10: a `sort` in another revision turned off the order at a shared sink

An independent test of the fixes for order and renames found it. One segment behind a `sort` excluded its whole flow. Each segment now decides for itself.

Test: `SharedSinkTest.ordersTheBacklogOfAnEmitterThatHasMovedBehindASort`.

**Cost.** None is known, and none was measured.
