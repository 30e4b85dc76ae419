# The rest of sorts10-3: a freed sort holds the records after the removal of its keyed relay

If the further edit under 0.4.0 removed the keyed relay before the stopped sort, the [recovery](sorts10-3-restored-barrier-awaits-a-later-input.md) delivers the backlog from before that edit. The sort then accepts the later records, but holds them.

**Likely cause.** A barrier of 0.4.0 has no `sourceChanges`, so each key waits for the removed relay until `idleTimeout` or `maxHoldTime`. That release has not been observed, because the test's timeouts are the maximum. No fix was tried.

**Test.** The pipeline `removed-relay` of `StoredFormatTest.continuesThePipelinesThatASwapHasStopped`, an expected failure.
