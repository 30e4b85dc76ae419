# core6-2: a re-keyed `sort` kept its stream

**Found by** an independent test of the core.

**Symptom.** Up to 2,148 of 7,000 readings were overtaken if the change that inserted a keyed relay also renamed the ingestor, or if a junction had overwritten the key field.

**Cause.** The planner compared the keys of equal ingestor ids, by name and type.

**Fix.** `RelayKeys.changesKeys` also compares deleted ingestors with added ones, and whether a step upstream writes the field.

**Test.** The two tests `WindowEffectsTest.startsANewStreamWhenAR...`.

**Cost.** Those changes drain the sort, and need `allowReorder` if a key keeps its name.

**Why no generator reached it.** Simulated relays before a sort keep the key.
