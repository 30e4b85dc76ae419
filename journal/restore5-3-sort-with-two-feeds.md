# restore5-3: after a restore, a `sort` failed the feed that continued later

**Found by** an independent test of the fixes of restores. 20 of 80 records became dead letters.

**Cause.** The key's latest record decided whether a release was a drain. The first feed's records moved that time behind the gap.

**Fix.** A release by `idleTimeout` or `lateness` is a drain while a source that the restore has cut off has not sent the key again.

**Test.** `RestoreContextTest.passesTheRecordsOfASourceThatContinuesAfterAnother`.

**Cost.** If that source never sends the key again, the key's records that are too late pass out of order instead of failing. A feed that first sent the key after the cut is unknown to the backup, and is not covered.

**Why no generator reached it.** As for admin-5; that gap remains.
