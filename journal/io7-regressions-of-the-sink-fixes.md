# io7-1 to -3, -5, -6: regressions of the fixes of upserts and of the Kafka check

**Found by** an independent test of those fixes.

**Symptom.** A replay put 20 estimates over the actual readings of another emitter. After a key field was renamed, a backlog of 240 rows collapsed into 10. An emitter of a table with the same name in another schema let an older record win, and failed a right replay. A paused Kafka broker without a replica stopped two of six sinks.

**Cause.** Each fix had guessed a fact: that a replay covers every later record, that the remaining key fields were the former key, that the scope of ids names one table, and that any broker answers.

**Fix.** The planner marks each shared table, compares tables by their system keys, and stores the former values of `upsertKey`. A replay replaces a later row only on its own path. The Kafka check times out after 1 s, and tries a new client with a longer timeout.

**Test.** `PostgresUpsertTest.keepsTheLaterRowOfAnotherEmitterInAReplay` and `keepsTheRowsOfABacklogFromBeforeAKeyFieldWasReplaced`, and `EmitterDeclarationsTest`. The paused broker has no test in the suite.

**Remaining.** A replay can still replace the later row of a removed emitter with the same id suffix, or of one in a stored graph that no edit has marked. io7-7 is open: a trigger that fills a field with a volatile value makes each correction a failure.
