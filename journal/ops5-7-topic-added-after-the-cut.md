# ops5-7: a Kafka topic that was added again after a restore skipped its messages

**Found by** an independent test of the restore. The original had read the topic only after the cut, and 100 messages were missing from the totals.

**Cause.** The restored source followed the group's final mark, which did not say whether the backup has the messages before it.

**Fix.** A final mark has the time of its commit, and one from within a `RestoreGap` is ignored. If the original left no final mark, the source still stops with an error that names the way out.

**Tests.** `KafkaRestoreTest.readsAllMessagesOfASourceThatTheOriginalHadOnlyAfterTheCut`.

**Cost.** The metadata of a final offset has one more word. A mark of release 0.4.0 is followed as before.

**Why no generator reached it.** The simulated source has no consumer group.
