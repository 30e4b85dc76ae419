# clients-1: a Java producer refused valid records after a compatible change

Found by an independent test of the clients. After an optional field was removed, or an `int` became a `double`,
every record of a running producer failed with `INVALID_RECORDS`.

**Cause.** The producer kept encoding under its first schema. The server compared that schema with its own, whatever the
values were, and never told the producer of the change.

**Fix.** `BatchConverter` judges a `binary` batch by its values, and `NullMembers` does so for a native producer's JSON. The
server sends a layout when a partition reports another schema. All of this is on the server, so released clients gain it.

**Cost.** One lookup per connection and schema change.

**Batched records.** Records that were batched with an invalid one before that layout arrived shared its refusal. The producer now sends
each again alone (`acceptsRecordsThatWereBatchedWithOneThatAChangeMadeInvalid`). A later request in flight could overtake those, so
a record whose key it had still failed. Each partition's requests now wait for the answer to a batch that may be resent (`SubmissionQueue`), and
later records join one batch meanwhile. A verdict per record would not wait, but needs a new protocol version on every server.

That costs `send` up to one more round trip, and limits it to one batch of about 5,000 records per round trip and partition. `sendBatch` and
`sendEncoded` wait only behind such a batch. The tests are `resendsARefusedRecordBeforeTheLaterOnesOfItsKey`, which replaces the expected failure,
and `storesSingleRecordsOnceAndInOrderAmongInvalidOnes`.

**Test.** `NativeIngestTest.acceptsValidRecordsThatWereEncodedUnderAnotherSchema`. `BatchCodecTest` used to expect the refusal of an
`int` for a `double`, and now expects it for a `bool`.
