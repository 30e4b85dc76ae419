# external-9: a Protobuf key gave `keyField` another field's value

**Found by** an independent test of the connectors.

**Symptom.** Keys without a meter gave `meter: "site-7"`.

**Cause.** A key counted as a record of one field by the size of its JSON, which omits unset fields.

**Fix.** The key's type decides. Such a message is a dead letter that names `keyField`.

**Test.** `RegistryDecodingTest.takesNoOtherFieldOfAProtobufKeyThatLacksTheKeyField`.
