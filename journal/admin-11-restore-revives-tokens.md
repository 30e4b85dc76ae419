# admin-11: a restore silently brought back a revoked token

**Found by** a review of the manual, and confirmed by an independent test.

**Cause.** A backup cannot know of later revocations, and nothing told the operator which tokens it makes valid.

**Fix.** The question says so, `restore` and its dry run list the tokens, and the procedure has the step. Dropping all tokens was rejected: every site would need a new secret before it could send again.

**Tests.** `process.BackupTest`.

**Cost.** None. Such a token is valid until it is revoked again.

**Why no generator reached it.** It is a property of the command's output.
