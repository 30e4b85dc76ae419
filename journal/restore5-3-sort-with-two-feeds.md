# restore5-3: after a restore, a `sort` failed the feed that continued later

**Found by** an independent test of the fixes of restores. 20 of 80 records became dead letters.

**Cause.** The key's latest record decided whether a release was a drain. The first feed's records moved that time behind the gap.

**Fix.** A release by `idleTimeout` or `lateness` is a drain while a source that the restore has cut off has not sent the key again. The backup does not know a source that first sent the key after the cut. So a record whose event time precedes the restore also passes if it is too late for its key and not for its own source.

**Tests.** In `RestoreContextTest`, `passesTheRecordsOfASourceThatContinuesAfterAnother`, `passesTheRecordsOfASourceThatFirstSentTheKeyAfterTheCut` and `failsALateRecordFromAfterTheRestore`.

**Cost.** If that source never sends the key again, the key's records that are too late pass out of order instead of failing. So does a record from before the restore that the original had failed because of another source.

**Why no generator reached it.** As for admin-5; that gap remains.
