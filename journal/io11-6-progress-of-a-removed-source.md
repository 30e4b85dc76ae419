# io11-6: a successor skipped what the former ingestor had read under its next `clientId` or `group`

**Found by** an independent test of the connectors. 1 of 201 messages arrived, with MQTT and with Kafka.

**Cause.** A removed source finishes with its ingestor's positions and identities, up to days later. If the ingestor had another source meanwhile, those included its progress.

**Fix.** The rule is that a removed source has the progress of the moment of its removal. Before another source starts, the partition stores a snapshot (`ProgressSnapshots`):
a copy of the positions, and the end of each ring of hashes. Both the successor and the final acknowledgement read that.

A test of that fix (io12-2) showed that progress also enters by the merge of a predecessor's, so the snapshot precedes that too (`passesOnNoIdentityThatTheIngestorHasInheritedSince`).

**Rejected.** Passing on no identities would give unacknowledged messages second ids. Delaying the next source would stop it for as long as a former broker is down.

**Test.** `RemovedSourceTest.passesOnNoIdentityThatTheIngestorHasReadUnderItsNextClientId`.

**Cost.** One copy of the positions for each unfinished removed source, until the ingestor's source next starts.
