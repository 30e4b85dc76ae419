# connectors5-1: an unread binary Avro field made a dead letter

**Found by** an independent test of the connectors' fixes.

**Symptom.** With `column.id: serial`, a message that also had a binary field `id` became a dead letter. Release 0.4.0 delivered it. A decimal with `"scale": 2.0` made its schema unreadable.

**Cause.** A field's own name is a fallback for its column. The transcoder copied those bytes as text, so the whole JSON form was malformed, although the decoder would have skipped the value.

**Fix.** For such a fallback, the transcoder writes a value that is valid JSON and fails only when it fills a field (`JsonWriter.writeInvalidValue`). An empty array was rejected, because `nestedAsStrings` would store it, and null, because an optional field would accept it. Writing it for every path failed an existing test, because a key is parsed as text. A scale may be any whole number.

**Test.** `RegistryDecodingTest.readsABinaryValueOfAFieldsOwnNameOnlyWithoutItsColumn`.

**Why no generator reached it.** The property tests use no `column.FIELD`.
