# external-3: a replayed undecodable message overwrote a newer upserted row

**Found by** an independent test of the connectors.

**Symptom.** After `dead-letters replay`, 20 of 20 rows went from 200 back to 100, with 0 failures.

**Cause.** A submission's letters were numbered after all its records, and an upsert takes the numbers as the order.

**Fix.** Each letter carries the count of partition 0's rows before it, through the identity filter too. Letters and records are numbered in message order in one entry, whose body then lists the record numbers, so positions stay atomic. `EntrySlices` counts numbers instead of rows. Ending a submission at each letter was rejected, because it costs an entry for each.

**Test.** `UndecodableReplayTest.numbersLettersAndRecordsInTheOrderOfTheirMessages`.

**Cost.** An entry with a letter between its records also stores its schema and row indexes.

**Why no generator reached it.** The simulator has no external source.

**Remaining.** Letters that earlier releases stored keep their numbers. A letter always has an id of partition 0, so its replay over a row of another partition counts a failure. The letters of a share that a forced activation has left behind its barrier still follow its records, since its receipt states that.
