# io9-7: replacing a field dropped it from the backlog of a shared row

**Found by** an independent test of the connectors.

**Symptom.** After one of two upserting emitters replaced a field, 0 of 50 values in its backlog were stored.

**Cause.** The marks of unshared fields came from the current schemas, but apply to every revision in the backlog. It was the third bug in those marks.

**Fix.** The rule: a row's `_id` decides about a field only if every emitter that may have written the row has always had that field. So a mark is kept as `formerUnsharedFields`, for live deliveries.

**Test.** `PostgresUpsertTest.setsAColumnThatWasUnsharedInTheRevisionOfABacklog` and `EmitterDeclarationsTest.marksTheFieldsThatAnotherEmitterOfAnUpsertedTableLacks`.

**Cost.** A redelivery can restore an earlier value of such a field until it reaches the newest record again, also after the other emitter is gone.
