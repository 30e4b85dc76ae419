# history-44: after an edit, a window stopped waiting for a lagging partition

An independent test of recorded histories found it with two partitioned ingestors. The first partition at a barrier flushed shared keys of its siblings, and became their owner.
An owner awaits only other ingestors, so it later completed windows without the sibling's records.

A flush now leaves such a key to a partition that has it and has yet to flush, and only a partition that has had a key's records becomes its owner. It has no cost.

Test: `LaggingPartitionTest.makesNoPartitionTheOwnerOfAKeyThatItHasOnlyFlushed`.
