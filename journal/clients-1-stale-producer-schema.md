# clients-1: a Java producer refused valid records after a compatible change

Found by an independent test of the clients. After an optional field was removed, or an `int` became a `double`,
every record of a running producer failed with `INVALID_RECORDS`.

**Cause.** The producer kept encoding under its first schema. The server compared that schema with its own, whatever the
values were, and never told the producer of the change.

**Fix.** `BatchConverter` judges a `binary` batch by its values, and `NullMembers` does so for a native producer's JSON. The
server sends a layout when a partition reports another schema. All of this is on the server, so released clients gain it.

**Cost.** One lookup per connection and schema change.

**Batched records.** Records that were batched with an invalid one before that layout arrived shared its refusal. The producer now sends
each again alone (`acceptsRecordsThatWereBatchedWithOneThatAChangeMadeInvalid`). That would reorder a key that a later request has, so
such a record still fails: the expected failure in `neverResendsARefusedRecordAfterALaterOneOfItsKey`. Accepting it needs a verdict
per record in the native protocol.

**Test.** `NativeIngestTest.acceptsValidRecordsThatWereEncodedUnderAnotherSchema`. `BatchCodecTest` used to expect the refusal of an
`int` for a `double`, and now expects it for a `bool`.
