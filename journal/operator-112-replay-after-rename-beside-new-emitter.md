# operator-112: a replay gave second ids after one change renamed an emitter and added another at its sink

An independent random check of replay ids found it.

**Cause.** The planner ranks a renamed flow like a new one, so the lower id gets the plain ids. `EarlierIds` applied that suffix
to earlier records too, and `SinkHistory` assumed that the renamed flow had precedence.

**Fix.** `SinkHistory` ranks as the planner does. A renamed emitter with the same inputs replays with plain ids if it alone had them in the record's revision.

**Cost.** No format changes. Live ids are unchanged: the new emitter can still get the plain ids of later records.

**Open.** An emitter that is renamed, deleted and added under its first name counts as new, and appends that name. No fix was attempted.
`replaysWithTheIdsOfARenamedEmitterThatIsRestoredUnderItsFirstName` is expected to fail.

**Test.** `RepairDestinationTest.replaysWithTheIdsFromBeforeARenameBesideANewEmitter`.
