# review-4: the dead-letter quota stayed small after disk space was freed

Found by the whole-cluster simulator (seed 84836 at 61e4424), and explained by an independent review.

**Symptom.** A junction kept waiting with `The dead-letter log is full` although the disk had space again.

**Cause.** The free space was measured only after writes and while a log was limited. A refused letter writes nothing.

**Fix.** Reading the capacity schedules another measurement.

**Cost.** Up to two measurements a second while letters are written or refused.

**Test.** `LogStoreTest.noticesFreedDiskSpaceWithoutAWrite`.
