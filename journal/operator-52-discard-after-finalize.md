# operator-52: `discard --all` lost dead letters of a backlog from before `finalize-upgrade`

An independent test repeated [operator-41](operator-41-discard-drops-another-consumers-letters.md) with the finalization between the
change and the discard. The first feature level does not mark the segments that a consumer has finished, and the discard took the
missing mark as proof that none had.

The finalization now marks every junction's segments. So a stateless junction with a segment from before it needs its own `discard` to
stop early.

Test: `JunctionRepairTest.keepsARemovedJunctionWhoseBacklogAnotherConsumerHasFinished`.

**Cost.** A stateless junction with a segment from before the finalization needs its own `discard`.
