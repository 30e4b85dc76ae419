# operator-68: a discard promised to keep records, and dropped them

An independent test of the repairs removed the state of a lagging junction. `backlog discard` then asked its question for a stateless junction, whose
consumers still receive the records, and dropped 84 of 100. The backlog's `stateless` described only the newest version. It now describes all segments.

Test: `ConfirmedCommandTest.reportsAStatefulBacklogOfAJunctionThatHasLostItsState`.

**Cost.** None is known, and none was measured.
