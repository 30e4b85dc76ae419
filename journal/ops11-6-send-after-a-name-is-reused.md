# ops11-6: `send` skipped a file for an ingestor that was renamed to another's former name

**Found by** an independent test of the operator's tools. `send` exited with 0, and the ingestor got 0 of 100 records.

**Cause.** A [lineage](io5-4-send-after-a-rename.md) always ended with the earlier periods of its id, also those that a renamed ingestor had taken with it.

**Fix.** An ingestor that is renamed to an id does not continue the periods that have left it. A new ingestor of that id still does, as it also gets the receipts.

**Tests.** `LineageTableTest`, for two changes and for one.
