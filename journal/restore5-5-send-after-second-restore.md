# restore5-5: after a second restore, of a newer archive, `send` repeated records

**Found by** an independent test of the fixes of restores. A total was 3,000 instead of 2,000.

**Cause.** The abandoned cluster had the original's id, so its requests replaced the original's in the one journal.

**Fix.** That of restore5-1: the original's checkpoint stays unchanged, and each restore starts from it.

**Test.** `SenderTest.continuesAfterASecondRestoreOfANewerBackup`.

**Cost.** As for restore5-1.

**Why no generator reached it.** `send` does not run in the simulator. `SenderTest.continuesAfterRandomRestores` now draws trees of backups, restores, cluster ids and tokens.
