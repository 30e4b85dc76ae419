# state-15: `deduplicate` filled the memory during a lag, and stayed blocked after it

An independent test of the junction steps found this regression from [state-9](state-9-deduplicate-lagging-input.md). The history of
passes can be evicted only when the lagging input advances, but that input waited for memory too: the other had used up the reserve.

The slowest partition may now add 1/32 to a state that is beyond the reserve. A higher fixed limit for it failed the test.
The history is also evicted
without the delay of 10 s, because that many seconds of passes could alone exceed the limit. A bound on the history would deliver duplicates.

Cost: the history still grows during a lag, and the other inputs can wait for memory until it ends. [J18](J18-new-ingestor-behind-passes-duplicate.md) covers a new ingestor whose clock is behind.

No bound in memory is exact. If a key can pass in each of n intervals that are more than twice `within` apart, the lagging input can ask about any of them, which needs n bits.
[State on disk](state-on-disk.md) has ended the wait: `StateLimitTest.aLaggingInputStopsNoOtherInputOfADeduplicate`.

Test: `StateLimitTest.aLaggingInputReleasesThePassHistoryThatHasFilledTheMemory`.
