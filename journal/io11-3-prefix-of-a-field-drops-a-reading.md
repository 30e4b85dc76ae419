# io11-3: a Protobuf reading without elements was discarded

**Found by** an independent test of the connectors. The [fix of ops10-3](protobuf-reading-without-its-list.md) had caused it.

**Symptom.** The ingestor read `status_code` from the message, and the elements had an unread `status`. A complete reading without elements gave neither a record nor a dead letter.

**Cause.** An element's field counted as read if its name was a prefix of an ingestor's field, because it can be an object with the rest.

**Fix.** `ProtobufTranscoder.isRead` follows the field's type, and counts it only if a value in it can fill a path.

**Test.** `RegistryDecodingTest.ignoresAnElementFieldThatIsOnlyThePrefixOfAnIngestorField`.

**Cost.** None.
