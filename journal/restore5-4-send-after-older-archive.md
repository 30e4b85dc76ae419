# restore5-4: after a restore of an archive of 0.4.0 with new certificates, `send` repeated the file

**Found by** an independent test of the fixes of restores. A total was 2,001 instead of 1,001.

**Cause.** That archive has no cluster id, and the administrator token is new, so nothing named the original's checkpoint.

**Fix.** If a backup names no cluster, its ancestor (restore5-1) is the checkpoint for whose requests around the cut the cluster has a receipt. A first fix found only the checkpoints that the `send` of 0.5.0 had listed. The candidates now include the file's checkpoint for every cluster id in the state directory, which 0.4.0 also records. The id that a receipt has confirmed is stored, and then serves the files whose receipts have expired.

**Tests.** In `SenderTest`, `findsTheOriginalOfABackupWithoutAClusterId`, `findsTheCheckpointOfAnEarlierReleaseWithANewToken` and `needsTheOriginalOfAFileWhoseReceiptsHaveExpired`.

**Cost.** One more small file for each sent file. Until the id is known, each new file reads all cluster ids in the directory. A file whose receipts may have expired is refused until then, because its checkpoint may be that of an unrelated cluster. The error names the file in which to write the id.

**Why no generator reached it.** `send` does not run in the simulator. `SenderTest.continuesAfterRandomRestores` now draws trees of backups, restores, cluster ids and tokens.
