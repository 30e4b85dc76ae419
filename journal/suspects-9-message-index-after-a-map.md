# suspects-9: a Protobuf index selected the wrong nested message after a map

**Found by** an independent test of the connectors.

**Symptom.** Two fields of 10 of 10 records were exchanged.

**Cause.** Some serializers count a map's entry type, and the transcoder counted only declared messages.

**Fix.** Where the two numberings select different messages, it is a dead letter, unless `schemaRegistry.messageIndexes` states the numbering.

**Test.** `RegistryDecodingTest.selectsAMessageAfterAMapOnlyByAnUnambiguousIndex`.

**Cost.** A source with such a schema needs the property.

**Why no generator reached it.** Schemas are written by hand in these tests.
