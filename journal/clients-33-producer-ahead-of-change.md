# clients-33: a producer that opened during a change was refused

Found by an independent test of the clients. Records that never set a new field failed with "not in the schema".

**Cause.** The control leader describes the committed schema, which the partition may not have yet, and the producer encoded
the new field as null.

**Fix.** That of clients-1: an unknown field without a value is absent, in `binary` and in native `json`.

**Test.** `NativeIngestTest.acceptsValidRecordsThatWereEncodedUnderAnotherSchema`.

**Cost.** None is known, and none was measured.
