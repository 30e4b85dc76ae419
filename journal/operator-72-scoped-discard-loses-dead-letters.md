# operator-72: a scoped discard lost the dead letters of records that another pipeline reads

An independent test of the repairs discarded a paused junction with a scoped token. Another pipeline received its 50 good records, and the 50 that fail had no dead
letter. The junction now keeps its own backlog whenever a consumer is exempt.

The same test counted 100 letters for 50 records after a reprocess of an emitter. That is documented: the copies have one id, which P1 allows.

Test: `JunctionRepairTest.dropsNoRecordsOfAConsumerOutsideTheScopes`.

**Cost.** None is known, and none was measured.
