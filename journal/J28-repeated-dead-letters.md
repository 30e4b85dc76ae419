# J28: a record had two dead letters with one id

The simulator showed that a resent request stored a rejection's letter twice. So did a successor that delivered the record again after a failover.
[suspects-18](suspects-18-reprocess-repeats-letters.md) had fixed the letters of a reprocess, except those of a step that is divided by rows.

**Cause.** The dead-letter log recognized a repetition only by an ascending position. Deliveries finish out of order, and a divided step has no repeatable position, so those letters had none.

**Fix.** For such a letter the log stores a 64-bit fingerprint of its id and fields, under the writer's cursor, and drops a letter that has a known one. The writer asks its input log for the
cursor's committed position (`ReadCursor`), and the log forgets the fingerprints up to it, or when the node's last letter is purged.

**Rejected.** Writing rejections in order of position: a sink can reject other rows at the second attempt, and a shared sink's lanes could wait for each other.

**Tests.** `RepeatedLetterTest`. `DeadLetterChecker` now refuses a repeated letter of an emitter in every random cluster run; it had allowed them.

**Cost.** About 10 bytes of log state for each rejection above the cursor, and one request to the input log at a time while a sink rejects.

**Remains.** Each name of a node has its own letters, so a record that is in flight at a rename can have one under each.

**Expected failure.** `RepeatedLetterTest.storesOneLetterIfTheEmitterIsRenamedBeforeItsCursorCommits`: fingerprints are stored by node id, so a rename starts without them. [Two designs](open-sinks-and-sources.md) were rejected.
