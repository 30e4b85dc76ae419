# ops6-1: after a discard behind a `sort`, the emitter silently stopped

**Found by** an independent test of the operator's tools.

**Symptom.** The emitter awaited another one's backlog. After a discard of its first range, it never delivered the second, and showed no error.

**Cause.** Behind a sort, two segments of one lane are open at once. Their gates registered the same waiter in a set, so closing one gate ended the watch of both.

**Fix.** `PredecessorWatches` counts each registration.

**Test.** `PredecessorWatchesTest`. A simulator version of the scenario passed without the fix, because its two gates awaited different items, and was dropped.

**Why no generator reached it.** The runs with sorts have no discards, and those with discards no sort behind a stalled predecessor.
