# repair-19: a replay counted the windows of a second ingestor twice

An independent test of the repair commands edited a filter behind one of two ingestors of a `window`. The replay doubled the other ingestor's sum.

Cause: That ingestor has no barrier, so no log stores between which of its records the split fell. The replay guessed from the change's time.

Fix: The junction reports those positions once the split is committed (`SplitReporter`), the history stores them, and `PartitionMerger` splits there. A barrier in every input would instead let an unrelated ingestor delay the change. Without the report, the replay omits that ingestor's windows if it shares no key, and is otherwise [refused](open-replay-warm-up.md).

Test: `ReplayHistoryTest.repeatsASplitWithoutTheBarrierOfAnIngestor`, `correctsAKeyThatAnIngestorWithoutABarrierShares`.

Cost: One report for each instance and split, which counts towards the size of the history.

Generator: `ReplayRun` now has an ingestor outside the change before a window of totals, in seeds without faults. Its sources share no keys.
