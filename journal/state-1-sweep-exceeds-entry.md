# state-1: a sliding window over 4,000 meters halted two servers

An independent test of the junction steps found it. When the windows of many keys became due together, the primary and then
its successor halted, because the log refused an entry of 100 MB.

A sweep counted the bytes of the windows that it emitted, but not those of the entries that it rewrote. One key with 288 open
windows emits 100 bytes and rewrites 25 KB. A flush had the same gap, and neither counted aggregates.

`EmissionBudget` now counts all three, and a step ends at 2 MiB. The scan resumes where it stopped instead of skipping the
remaining keys. A step whose later steps exceed the batch limit is repeated with fewer keys. As a last guard, `JunctionRunner`
checks the size of each result while the call can still be undone: it divides the input, and suspends the flow only if one
record alone is too large.

No node version selects this. A stateful junction's outputs are read from its log and never recomputed.

Cost: an idle partition emits 2 MiB of due windows and their entries for each heartbeat, which come 50 ms apart.

Tests: `DeltaSizeTest.emitsDueSlidingWindowsInBoundedSteps` and `flushesInBoundedStepsWhileLargeWindowsOfALaterEpochRemain`.
No test reaches the last guard.
