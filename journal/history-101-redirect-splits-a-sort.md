# history-101: a redirect alone split a `sort`

**Found by** an independent test of the fix of history-91, which caused it. Punctual records became dead letters when an emitter with a path around a `sort` was redirected back, or when one left a shared sink.

**Cause.** The planner applied all its checks to the addresses from before the redirect too, although the held records follow the emitter.

**Fix.** Those addresses count only where the `sort` can repeat what an existing path has delivered there (`WindowBypasses.canRepeatHeldRecords`). It costs nothing.

**Tests.** `WindowEffectsTest.keepsASortWhoseEmitterIsOnlyRedirected` and `splitsASortThatCanRepeatWhatARedirectedEmitterHasDelivered`.
