# history-47: a lag deadlocked a sort on memory

An independent test of recorded histories found it. Only a key's owner releases its records. It did not while it waited at a barrier or for memory, so the lagging
ingestor that it waited for ran out of memory too.

From feature level 2, a partition that waits during a shortage keeps sweeping, at the free positions before its next entry. The slowest partition of a junction with
windows and several ingestors may also use the reserve at once, and not only after `idleTimeout`.

Cost: during a shortage, each waiting partition examines up to 32,768 keys five times a second. One that waits at windows from another junction does not sweep.

It is open if the other input has filled the memory during the lag. The sweeps did not end that wait: the test stops at 7,700 of 14,000 records,
probably because the lagging input needs more than the 1/32 that it may add.

Test: `StateLimitTest.aWaitingOwnerReleasesTheMemoryThatALaggingInputOfASortNeeds`, whose case without a barrier is an expected failure.
