# simulator-6: after a discard, an emitter overtakes another one's copies

The whole-cluster simulator found it, in 1 of 600 seeds. It is open, and no fix has been tried.

An emitter that receives all records of a shared sink waits for no other, because it delivers every earlier record itself. After its
backlog is discarded, that no longer holds. Another emitter's copies of the discarded records then arrive after later records of their keys.

A fix would move the member's `copyRevision` past its discarded segments, as [simulator-5](simulator-5-redirect-of-two-emitters.md) suspends it for a redirect.

Expected failure: `SharedSinkTest.holdsAnEmitterOfAllRecordsAfterItsBacklogIsDiscarded`.
