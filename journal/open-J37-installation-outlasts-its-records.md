# J37: a failed installation can outlast its records

The reset has discarded the live state, and the failure the rebuilt one. If the retention then deletes records of the warm-up, [no cancellation](J37-cancelled-installation-stays-paused.md) can finish the installation, and the junctions stay paused.
No wrong total leaves until an operator resumes them.

Resuming them automatically would emit totals without those records. A fix needs a hold on the retention of the ingestors and their former layouts, or a reset that retains the former tables until the copy is complete. Neither is built.

Expected failure: `ReplayLeaseTest.finishesACancelledInstallationAfterTheRetentionOfItsRecords`.
