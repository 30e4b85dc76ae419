# held-1 and ingress-4: a corrected read kept its rollover

**Found by** an independent test of the stateful steps, and an independent test of the clients and formats.

**Symptom.** A read that was too low counted as a rollover. After its correction, the interval still had 100,000,300 Wh for 300.

**Cause.** An interval kept only its first and last read, and folded the decreases of the others into a count. A correction copied that count, or was ignored if its time was an inner one.

**Fix.** With `rollover` and `correctFor`, the last read of an interval carries the inner ones (`InnerReads`), and rollovers are computed from values. Above 64, only the two reads on each side of a decrease stay. If those exceed 64 too, the oldest are folded as before, and a read next to a folded count is a dead letter. So is one next to a count that 0.4.0 stored.

**Test.** `CorrectionsTest.removesTheRolloverOfACorrectedRead`, `correctsDenseReadsInAnyOrderWithSmallState` and `CorrectionReferenceTest`. The reference evaluator had copied the folding, so it agreed with the bug. It now keeps every read.

**Cost.** Each batch writes the inner reads of a key's newest 11 intervals: under 8,000 bytes in the test with 200 reads an interval. Counters with at most two reads an interval pay nothing.

**Rejected.** Keeping every read without a limit: by estimate, a counter at 1 Hz would write 60 KB for each key and batch. What the limit leaves is a late read that fits between the kept reads and is out of order only with a removed one. It adds no rollover, where the full sequence would have one.
