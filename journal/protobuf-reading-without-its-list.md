# A Protobuf reading without its list gave no record

**Found by** an independent test of the connectors, from the code.

**Symptom.** Under `recordsPath`, a message that was a reading itself was silently dropped.

**Cause.** Protobuf does not distinguish an absent list from an empty one, and the transcoder wrote `[]`.

**Fix.** If the message has every field that the ingestor reads from the list's elements, the list is null, and the decoder's rule for null decides.

At first one shared name sufficed, and an independent test of that fix (ops10-3) got a record from an empty batch.

**Test.** `RegistryDecodingTest.readsNoRecordFromAnEmptyProtobufBatchThatSharesOnlySomeFields` and `RegistryDecodingTest.readsAProtobufMessageWithoutItsRecordsAsARecordIfItHasTheirFields`.
