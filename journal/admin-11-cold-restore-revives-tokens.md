# admin-11: a cold restore silently made revoked tokens valid

**Found by** an independent test of the operator's tools.

**Symptom.** A token that was revoked after a cold backup was accepted again after the restore. Unlike `restore`, the procedure asked nothing.

**Cause.** The revocation was only in the data that the restore replaced.

**Fix.** The facts are gone, so the operator decides. If the backup has tokens besides the administrator's, the leader admits no server, and so confirms no token, until it has `--restored-tokens keep` or `revoke`.
The revocation is committed before the restore is recorded, so it acts once and survives an election.

| Rejected option | Why |
| --- | --- |
| A list of revocations beside the data directory | A lost machine takes it along, and an incomplete list looks like a complete one. |
| A file with the names to keep | A token is usually replaced under its name, so the former secret would return. |
| Revoking by default | It would cut off every site without a question. |

**Tests.** `ColdRestoreTest.acceptsNoTokenOfTheBackupWithoutAPolicy` and `revokesNoTokenThatWasCreatedAfterTheRestore`.

**Cost.** One more option, and another restart of the control servers if it was omitted. With `keep`, a revoked token is valid until it is revoked again.
