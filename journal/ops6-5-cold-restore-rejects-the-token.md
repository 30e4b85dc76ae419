# ops6-5: a cold restore across a token rotation locked the administrator out

**Found by** an independent test of the recovery procedures. Every stored token got 401, and the revoked one 200.

**Cause.** After the first rotation only the hash in the control state counts, and the copy has that of its time.

**Fix.** `rotate-token` lists the hashes of replaced secrets beside each `admin.token`. If the restored state has one of them, `--restored-from` makes the file's secret the only one, before any server is admitted.
Adopting `admin.token` unconditionally was rejected: a rotation does not need the file on the hosts, so it can be older than the backup, and a revoked secret would return.

**Tests.** `ColdRestoreTest.replacesASecretThatWasRotatedAfterTheBackup` and the four tests after it; `RemovedServerTest` for the file.

**Cost.** One file for each server. Rotations by earlier releases are not in it. Other tokens and certificates return as of the backup, as in [admin-11](admin-11-restore-revives-tokens.md), because nothing that remains records their revocation.

**Why no generator reached it.** No run restores all disks or rotates credentials. That gap remains.
