# operator-66: a reprocess lost records where two ingestors had equal filters

An independent test of the repairs edited one of two routers with the same text, and a reprocess lost 50 of 100 records. The check compared
conditions without their ingestor, so the unedited path seemed to pass the edited one's records. Each path now has its ingestor as a condition.

Cost: the command needs `allowMixedRevisions`.

Test: `RevisionMixTest.refusesToMoveRecordsAlthoughAnotherIngestorKeepsTheEarlierFilters`.
