# external-12: Protobuf schemas in base64 were unreadable

**Found by** an independent test of the connectors.

**Symptom.** 20 of 20 messages became dead letters with a syntax error.

**Cause.** Apicurio returns a descriptor as it was registered, and only `.proto` text was parsed.

**Fix.** A schema or a reference that is base64 is read as a descriptor.

**Test.** `RegistryDecodingTest.readsProtobufSchemasThatAreDescriptorsInBase64`.

**Cost.** None.

**Why no generator reached it.** Schemas are written by hand in these tests.
