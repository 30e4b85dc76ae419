# guards10-1: a third emitter ended the order between two that have one field

**Found by** an independent test of the fix of [io9-1](io9-1-third-emitter-of-a-row.md), which had caused it.

**Symptom.** Two emitters upserted `volts`, and a third one lacked it but was idle, deleted or on another server. The lagging one put 190 over the newer 230.

**Cause.** A mark said that some emitter lacks the field, and not whether the row's writer does.

**Fix.** The rule: a row's `_id` decides about a field if the emitter of that id has always had the field. `SharedRows` stores in `rowWriters`, for each ingestor and last id suffix of the other emitters,
the marked fields that any emitter with such ids has lacked. `RowWriters` looks up the row's id there. An id that is not listed, or that emitters on exclusive routes share with one that lacks the field, decides nothing, so no value is dropped.

**Tests.** `PostgresSharedRowTest`, and `PostgresUpsertTest.keepsTheNewerValueOnlyIfTheWriterOfTheRowHasTheField`.

**Cost.** A sink's stored settings grow with the ingestors and suffixes that its table's emitters have had. An older record of a shared row evaluates two more regular expressions for each marked field.

**Remains.** Once the third emitter has written the row, its `_id` has replaced the only record of which reading the field has. Keeping the former `_id` instead would lose the order of the fields that all three write.
The order of each field needs a further column in the user's table. `PostgresUpsertTest.keepsTheNewerValueAfterAnEmitterWithoutTheFieldHasWrittenTheRow` is the expected failure.
