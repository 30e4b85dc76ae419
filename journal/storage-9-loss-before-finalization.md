# storage-9: a junction that was lost before `finalize-upgrade` dropped every later record

Found by an independent test of storage and upgrades.

**Symptom.** All replicas of a junction were declared lost at feature level 1. After the finalization, 500 records were acknowledged and
none arrived, with no backlog and no error.

**Cause.** Only a declaration at level 2 records a `LogRecovery`. The log restarted empty without one, so it had no cursors for its
consumers. A lost ingestor could not be replaced for the same reason.

**Fix.** A task reads nothing into a log that has neither a barrier nor a recovery, and its status says so. From level 2, such a log
or partition reports itself, and the leader records the loss. That also covers servers that return empty before the finalization.

**Cost.** Until the finalization, the junction's records wait in the logs upstream. One report and one command at level 2.

**Tests.** `DeclaredLossTest.continuesAJunctionThatWasLostBeforeTheUpgradeWasFinalized` and
`replacesAnIngestorThatWasLostBeforeTheUpgradeWasFinalized`.
