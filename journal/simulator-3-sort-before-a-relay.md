# simulator-3: a later `sort` before a replicated relay turned off the order at a shared sink

The whole-cluster simulator found this remainder of [order-10](order-10-sort-in-another-revision.md). An emitter had a backlog in a replicated
relay's log, and a change put a window before that relay. Another emitter of the sink then overtook the backlog.

Upstream of the first log, the test for a window looked at every unretired segment and at each junction's newest definition. It now follows the
versions that the segment's own records have passed. A version whose segment has retired is unknown, and counts as having no window, so such an emitter may wait for the others needlessly.

Test: `SharedSinkTest.ordersTheBacklogOfARelayThatHasMovedBehindASort`.

**Cost.** An emitter may wait needlessly for the others of its sink.
