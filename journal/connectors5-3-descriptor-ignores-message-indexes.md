# connectors5-3: a Protobuf descriptor ignored `messageIndexes`, and fields were exchanged

An independent test of the fixes of connectors found it, with a nested message after a `map<>` in a schema that was registered in base64.

**Cause.** Only the entry types of a schema's text had the prefix by which `ProtoFiles.isDeclared` recognizes them.

**Fix.** Those of a descriptor get it too, so both forms follow one rule.

**Test.** `RegistryDecodingTest.selectsAMessageAfterAMapOfADescriptor`.

**Cost.** An ambiguous index of a descriptor is a dead letter until `messageIndexes` is set.
