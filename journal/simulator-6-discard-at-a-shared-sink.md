# simulator-6: after a discard, an emitter overtook another one's copies

The whole-cluster simulator found it, in 1 of 600 seeds.

An emitter that receives all records of a shared sink waits for no other, because it delivers every earlier record itself. After its
backlog is discarded, that no longer holds. Another emitter's copies of the discarded records then arrived after later records of their keys.

Each repair now notes, per flow, the first revision that it has left intact. The emitter is an ordinary member before that revision. Its
lane also reports the revision, because the partition can get its slice later.

Cost: after a repair, the emitter waits once for the others. After `discard --all`, it is an ordinary member until its ingestor's next change.

Tests: `SharedSinkTest.holdsAnEmitterOfAllRecordsAfterItsBacklogIsDiscarded`, `OrderServiceTest.holdsACopyWhoseRepairIsNotYetInItsSlice`.
