# history-47: a lag deadlocked a sort on memory

An independent test of recorded histories found it. Only a key's owner releases its records. It did not while it waited at a barrier or for memory, so the lagging
ingestor that it waited for ran out of memory too.

From feature level 2, a partition that waits during a shortage keeps sweeping, at the free positions before its next entry. The slowest partition of a junction with
windows and several ingestors may also use the reserve at once, and not only after `idleTimeout`.

Cost: during a shortage, each waiting partition examines up to 32,768 keys five times a second. One that waits at windows from another junction does not sweep.

It still deadlocked if the other input had filled the memory during the lag, for two reasons. The lagging input must add records before the first can be released, and needed more than its 1/32.
And when both partitions waited, neither counted as the slowest, because neither had processed past the other.

A partition that is ahead of another ingestor now stops at half of the budget (`Allowance.LEADING_PARTITION`), unless it is in a closed segment or another partition waits at a barrier.
The entry at which a partition waits counts as its progress when the slowest is chosen.

Cost: during a lag, the healthy input's records stay in the logs upstream from 5/8 of the former limit on. They could not have completed a window. A junction that needs more than the remaining
memory without any lag still waits, as the manual describes.

Tests: `StateLimitTest.aWaitingOwnerReleasesTheMemoryThatALaggingInputOfASortNeeds` and `aLeadingInputOfASortLeavesMemoryForTheLaggingOne`.
