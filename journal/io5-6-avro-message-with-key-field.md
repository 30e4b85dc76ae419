# io5-6: with `keyField`, a source refused Avro single objects of its own schema

**Found by** an independent test of the connectors.

**Symptom.** 20 of 20 messages became dead letters.

**Cause.** The payload's schema makes the field optional, which changes its fingerprint.

**Fix.** The decoder also accepts the declared schema's fingerprints.

**Test.** `MessageDecodersTest.readsTheDeclaredSchemaWithAKeyField`.

**Cost.** None.

**Why no generator reached it.** Avro with `keyField` was tested only with a registry.
