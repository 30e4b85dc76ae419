# suspects-6: a restored cluster skipped Kafka messages

**Found by** an independent test of the known issue restore-1. A source that was added to a full log read 0 of 100 messages after the restore.

**Cause.** Whether the original had run the source was stored by the source itself, in a position that a full log or an unreadable secret delays.

**Fix.** The restore records which ingestors have a source in the archive, and the position is gone.

**Tests.** `KafkaRestoreTest.readsAllMessagesIfTheSourceHadStoredNothingAtTheCut`.

**Cost.** None.

**Why no generator reached it.** The simulated source has no consumer group.
