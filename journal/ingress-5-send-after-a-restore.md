# ingress-5: after a restore, `send` skipped the records that the backup lacked

**Found by** an independent test of the file formats. A total was 1,001 instead of 2,001, and 3,001 in a cluster with new certificates.

**Cause.** The checkpoint said what had been acknowledged, and nothing told `send` that the cluster had lost some of it.

**Fix.** The control state keeps a `RestoreGap` for each restore, and the native layout carries them. `send` keeps a journal of its requests. After a new restore it asks, with an empty request,
whether the cluster has each one from a minute before the cut on, and continues at the first that is missing. It takes over the checkpoint of the original cluster's id.
Receipts alone cannot decide, because an expired one looks like a lost one. Times alone cannot, because clocks differ.

**Tests.** `SenderTest.sendsWhatARestoreHasLost`, `takesNoExpiredReceiptForALoss` and `refusesToGuessWhatARestoreHasLostOfAnEarlierRelease`; `process.SendAfterRestoreTest`.

**Cost.** One more synced write and about 170 bytes for each request. If the lost requests are those of an earlier release, which kept no journal, `send` refuses.

**Why no generator reached it.** `send` does not run in the simulator.
