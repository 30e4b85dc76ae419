# admin-11: no command revoked an authority again after a cold restore

**Found by** an independent test of the operator's tools.

**Symptom.** An authority that had been revoked after the backup stayed trusted through another rotation.

**Cause.** `finish-rotation` deleted its list of retired certificates, so only the restored state had known them.

**Fix.** The cluster directory keeps every revoked fingerprint, and `finish-rotation` repeats those that the cluster lacks.

An independent test of that fix (ops10-2) showed that it cut off a server that had been restored with its former certificate. It now checks the servers first, as a first revocation does.

**Test.** `RotationTest.repeatsTheRevocationsThatTheClusterHasLost` and `repeatsNoRevocationWhileAServerPresentsItsFormerCertificate`.

**Remains.** `token revoke` needs no cluster directory, so nothing outside the restored data knows a revoked token. Nor does anything know a revocation by 0.4.0.
