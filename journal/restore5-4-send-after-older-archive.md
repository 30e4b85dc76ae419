# restore5-4: after a restore of an archive of 0.4.0 with new certificates, `send` repeated the file

**Found by** an independent test of the fixes of restores. A total was 2,001 instead of 1,001.

**Cause.** That archive has no cluster id, and the administrator token is new, so nothing named the original's checkpoint.

**Fix.** The state directory lists each file's checkpoints. If a backup names no cluster, its ancestor (restore5-1) is the one for whose requests around the cut the cluster has a receipt.

**Test.** `SenderTest.findsTheOriginalOfABackupWithoutAClusterId`.

**Cost.** One more small file for each sent file. A checkpoint that only the `send` of 0.4.0 has used is not listed, and is found only with the same token.

**Why no generator reached it.** `send` does not run in the simulator. `SenderTest.continuesAfterRandomRestores` now draws trees of backups, restores, cluster ids and tokens.
