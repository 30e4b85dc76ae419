# flows10-4: an input that was connected beside a paused one saw expired state

An independent test of the flow fixes paused the only feed of a `deduplicate`. One change connected another feed and raised `within`, and valid records of that feed were dropped. It was a regression of [state-36](state-36-paused-input-stops-others.md) and [whole-4](whole-4-paused-input-stops-a-state-copy.md).

**Cause.** Only a lane that closes a segment records its horizon. The new lane passed the backlog before any lane had.

**Fix.** A lane's first segment passes no backlog that has expiring state and other stateful logic (`BacklogKeys.needsHorizon`). A log with expiring state answers its successors early only once one of its inputs has ended.

**Test.** `PausedInputTest.keepsStateExpiredForAnInputThatIsConnectedDuringThePause`.

**Cost.** In those cases the input waits for the resume, as it did before those fixes, also if the edit did not raise an expiry.

**Why no generator reached it.** It needs a raised expiry and a new input in one change, while every former input is paused.
