# ops5-2: after a cold restore, windows reused their ids for other content

**Found by** an independent test of the recovery procedures. All 20 windows that were open in the backup had two contents under one id.

**Cause.** Restore tags need a restore epoch, which only `penstock restore` started.

**Fix, cost and generator.** As for [ops5-1](ops5-1-cold-restore-skips-kafka.md).

**Tests.** `ColdRestoreTest` shows the epoch, and `RestoredIdTest` the tags in one.
