# io12-6: a rollback past an edit of `clientId` and a replacement gave readings second ids

**Found by** an independent test of the [fix of io11-6](io11-6-progress-of-a-removed-source.md), which had caused it.

**Cause.** The restored ingestor got only the snapshot of its first session, without the identities that it and its replacement had read under the second.

**Fix.** A change that restores a deleted ingestor with an earlier subscription, and deletes the ingestor with its last one, counts as an edit of the subscription. The restored one also inherits that ingestor's progress (`RevisionEditor.findReplacementKeys`).

**Rejected.** Giving every ingestor with the same id the progress after the snapshot: one that is added beside the replacement would drop readings that only the replacement's sinks have.

**Test.** `RemovedSourceTest.keepsTheIdentitiesIfOneChangeUndoesAReplacementAndAnEditOfClientId`.

**Cost.** The restored source reads nothing until it has that copy too. The rule needs both definitions to name the same `clientId` or `group` and broker.
