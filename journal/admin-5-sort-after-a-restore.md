# admin-5: after a restore, a `sort` failed the records that were sent again

**Found by** an independent test of the restore. A total behind a `sort` was 60 instead of 100, with 40 dead letters that could not be replayed.

**Cause.** Ingest time jumps over the outage, so every key was idle at once. An idle release makes older records fail.

**Fix.** A sort's `idleTimeout` and `maxHoldTime` skip each `RestoreGap`. An operator can still need longer than that timeout to restart the sources, so an idle release across a gap is a drain: older records pass, and are counted as reordered.

**Tests.** `RestoreContextTest.sortsTheRecordsThatAreSentAgainAfterALongOutage` and `passesTheRecordsOfASourceThatContinuesAfterTheIdleTimeout`.

**Cost.** Held records leave up to `idleTimeout` later after a restore.

**Why no generator reached it.** The simulated restore follows its backup within seconds, and repeats no record that is older than a held one. That gap remains.
