# clients-80: a Java producer's first Long was refused after its field had ceased to be a `double`

**Found by** an independent test of the clients. After a change to `timestamp` or `int`, `send` of 1772472600123456789 failed once.

**Cause.** It was encoded as a double under the former schema, and the fix of clients-39 converted only timestamps back.

**Fix.** `RowBuffer` keeps every Long that it encodes as another type, and a resend converts that to the field's current type.

**Cost.** Memory for each such value in flight. A single record with one delays later requests until its answer, as a batch does.

**Test.** `NativeIngestTest.keepsEveryDigitOfALongAfterADoubleFieldHasChangedItsType`.
