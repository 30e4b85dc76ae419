# admin-9: a backup after a failed `--install-state` lacked the state

**Found by** a review of the design, and confirmed by an independent test: all 100 totals were wrong after the restore.

**Cause.** The backup waited only for running installations. A failed one has reset the state too, and needs retained records, which no backup has.

**Fix.** The backup uses the predicate of the installation locks, and its refusal names the replay.

**Tests.** `InstallationLockTest.refusesABackupAfterAFailure`.

**Cost.** No backup succeeds until the replay is resumed or cancelled.

**Why no generator reached it.** No random run combines replays with backups. That gap remains.
