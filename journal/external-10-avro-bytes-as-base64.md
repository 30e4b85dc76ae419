# external-10: Avro bytes reached a string field as base64

**Found by** an independent test of the connectors.

**Symptom.** The meter `MTR00042` was delivered as `TVRSMDAwNDI=`.

**Cause.** Only `bytes` at a path of a `string` field was written as text. A `fixed`, and a key's only field under another name, were not.

**Fix.** Only a `bytes` field gets base64. Any other gets UTF-8 or a UUID's text, and a `duration` is refused. A key has its own transcoder.

**Test.** `RegistryDecodingTest.convertsAvroValues` and `readsTheOnlyFieldOfAnAvroKeyAsText`.

**Cost.** A `fixed` that is not UTF-8 needs a `bytes` field.

**Why no generator reached it.** Schemas are written by hand in these tests.

**Remaining.** A container file still refuses a `fixed` for a `string`.
