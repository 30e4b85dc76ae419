# admin-10: a restore erased the new cluster's audit log

**Found by** an independent test of the restore. The records of three token commands vanished, and a late repetition of one revived a revoked token.

**Cause.** The restore kept the new cluster's tokens, but not the records that hold its command ids.

**Fix.** They are appended to the archived ones.

**Tests.** `process.BackupTest`.

**Cost.** None.

**Why no generator reached it.** The simulated restores run no command in the new cluster beforehand.
