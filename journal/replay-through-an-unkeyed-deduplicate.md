# A replay through a `deduplicate` without the key gave second ids

**Found by** a lead of an independent test of restores, and shown on real processes. After a cold restore, a replay turned 12 ids into 24. Without any restore, six concurrent senders of equal values and a replay
turned 150 ids into 174. Both replays exited with 0.

**Cause.** The exactness checks assumed that duplicates have one key, and so one partition. If `fields` lacks the key, the live order of the partitions decides which copy passes. No log stores that order, and a restored cluster tags those ids.

**Fix.** The verification pass refuses the replay if equal values occur under different keys in different partitions within `within`. The check of restores counts such a junction as one that tags ids.
Refusing every such junction was rejected: a message id whose copies have one key replays exactly.

**Tests.** `RebuiltStateTest.refusesADeduplicateOnlyIfTwoPartitionsHaveEqualRecords` and `RestoredIdTest.refusesAReplayThroughATaggingDeduplicate`.

**Cost.** One more pass over the range, with about 160 bytes of the replay's memory for each value within `within`. If the junction itself computes a compared field, or has an earlier `window` or `sort`, the check does not see the values, and refuses.

**Why no generator reached it.** `ReplayGraph` always compares the key. That gap remains.
