# io9-4: an Avro message that is an array was misread

**Found by** an independent test of the connectors.

**Symptom.** Its `bytes` and `uuid` values arrived as base64, and aliases did not apply. So did a map value whose key has a dot.

**Cause.** The JSON decoder takes a root array as records, and a dot as a path separator. The transcoder did neither.

**Fix.** It follows both rules.

**Test.** `RegistryDecodingTest.readsTheElementsOfAnAvroMessageThatIsAnArrayAsRecords`.
