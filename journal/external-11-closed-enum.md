# external-11: an unknown proto2 enum number became the default

**Found by** an independent test of the connectors.

**Symptom.** The number 7 arrived as `GOOD`.

**Cause.** `DynamicMessage` moves such a value to its unknown fields.

**Fix.** `ProtoMessage` reads every enum as its number, and an unknown one is written as its digits.

**Test.** `ProtoMessageTest.writesAnUnknownNumberOfAClosedEnumAsItsDigits`.
