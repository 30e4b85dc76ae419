# steps7-5: after a cold restore, `send` refused a file that only another cluster had had

**Found by** an independent test of the fixes of `send`.

**Symptom.** Exit code 1, "The restored backup does not name its cluster".

**Cause.** A cold restore stored no cluster id, although a server opens only directories of its own cluster.

**Fix.** It stores that id.

**Test.** `ColdRestoreTest.startsOneEpochForEachBackup`.
