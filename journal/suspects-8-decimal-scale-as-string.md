# suspects-8: an Avro decimal whose scale is a string was read with scale 0

**Found by** an independent test of the connectors.

**Symptom.** 1.25 became 1250.0.

**Cause.** Any scale other than a JSON integer counted as 0.

**Fix.** The scale is parsed, and one that is no integer makes the schema unreadable.

**Test.** `RegistryDecodingTest.convertsAvroValues`.

**Cost.** None.

**Why no generator reached it.** Schemas are written by hand in these tests.
