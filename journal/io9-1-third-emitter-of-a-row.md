# io9-1, io9-2: an upserted column was dropped again

**Found by** an independent test of the connectors.

**Symptom.** With a third emitter on the row, or with `schema: public` in only one sink, an alarm was silently not stored.

**Cause.** The fix of io7-3 marked a field only if no other emitter had it, and only for sinks that certainly are one table.

**Fix.** A field is marked if any emitter that may have the same table lacks it. Only two named, different schemas prove two tables.

**Test.** `EmitterDeclarationsTest.marksTheFieldsThatAnotherEmitterOfAnUpsertedTableLacks`, whose last assertion had required the bug, and `marksTheEmittersOfATableWithAnotherSpelling`.

**Cost.** Equally named tables on two servers count as shared, so with different fields a replay can count right rows as failures.
