# external-1: valid Protobuf messages halted two servers

**Found by** an independent test of the connectors.

**Symptom.** Five Kafka sources read messages of 6 MB with 1.5M nested readings each, and two of three servers ran out of heap.

**Cause.** `DynamicMessage` built the whole tree before any limit applied. Each nested message of 4 bytes became several objects.

**Fix.** `ProtoMessage` indexes one level of a message with the library's `CodedInputStream`, and reads values on demand. Only the JSON grows, and the decoder's limit covers that.

**Test.** `ProtoMessageTest.allocatesNoTreeBeforeTheSizeLimitApplies`. `readsWhatTheLibraryReads` compares 1,000 seeded messages with `DynamicMessage`.

**Rejected.** Reserving a multiple of the payload: the factor depends on the schema, and a valid message could exceed the heap alone.
