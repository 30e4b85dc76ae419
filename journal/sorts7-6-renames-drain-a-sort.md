# sorts7-6: renaming two ingestors with different keys drained their `sort`

**Found by** an independent test of the holds and drains of sorts.

**Symptom.** The change got 409, although no record got another key.

**Cause.** `RelayKeys.changesKeys` compared every deleted id with every added one, and ignored `renamedFrom`.

**Fix.** It compares a renamed ingestor only with itself.

**Test.** `WindowEffectsTest.holdsASortWhoseIngestorsWithDifferentKeysAreRenamed`.

**Cost.** None.

**Why no generator reached it.** Simulated ingestors of a sort have one key.
