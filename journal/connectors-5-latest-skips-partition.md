# connectors-5: `start: latest` skipped a partition that was added while the source was removed

**Found.** An independent test of the connectors.

**Cause.** Only the ingestor's own offsets made a topic known, and not the group's.

**Fix.** An offset of either kind for any partition makes the topic known, so a new partition is read from its start.

**Cost.** None.

**Test.** `KafkaOffsetsTest.readsAPartitionThatWasAddedWhileASourceWithStartLatestWasRemoved`.
