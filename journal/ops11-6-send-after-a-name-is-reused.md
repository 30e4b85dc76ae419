# ops11-6: `send` skipped a file for an ingestor that was renamed to another's former name

**Found by** an independent test of the operator's tools. `send` exited with 0, and the ingestor got 0 of 100 records.

**Cause.** A [lineage](io5-4-send-after-a-rename.md) always ended with the earlier periods of its id, also those that a renamed ingestor had taken with it.

**Fix.** A renamed ingestor continues only its own periods. A new ingestor of that id still continues the id's, as it also gets the receipts.
The first fix left out only the periods that another lineage listed, and a test of it (io12-1) showed the same for a deleted ingestor.
The bare new id stays in the lineage for the `send` of 0.4.0, unless the history has another node of that id. So an id whose deletion has left the history still passes its checkpoint on.

The second fix dropped the deleted ingestor's lineage, so after a rollback `send` repeated its file (io12-5). A displaced lineage is now kept, and returns to the id when the renamed ingestor leaves it.

**Tests.** `LineageTableTest`, for two changes and for one, and `ResendTest.sendsAFileToAnIngestorThatIsRenamedToTheIdOfADeletedOne`.
