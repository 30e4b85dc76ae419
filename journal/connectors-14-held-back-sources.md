# connectors-14: sources at `maxBacklog` exhausted the heap

**Found.** An independent test of the connectors, with three MQTT sources and a schema of 200 optional fields.

**Cause.** A source's window counted eight submissions, and each could hold a decoded batch of 48 MiB.

**Fix.** Above 12 MiB of pending submissions, a source decodes nothing until they are durable and its ingestor accepts more.
The limit is per source, since a shared one would let a full ingestor stop the others. `SourceMemory` scales it and the other
buffers, so that all sources share a quarter of the heap.

One message that decoded to 40 MB in each of 40 sources still halted a server. Among many sources, a message above 1 MiB is now
decoded only once its ingestor accepts records, and under a shared `DecodeReservation`.
A reservation expires, so that a stalled partition stops no other source.

**Cost.** Messages that decode to many megabytes are not pipelined. Among many sources, one above 1 MiB costs two more commits
and a partial second decode, and waits for those of other sources, for each up to 5 s.

**Test.** `MosquittoTest.decodesNoFurtherLargeMessageWhileItIsHeldBack` and
`SourceWriterTest.waitsAfterASmallSubmissionIfTheServerHasManySources` and `waitsForTheIngestorBeforeItDecodesALargeMessage`.

**Second fix.** A large MQTT payload now reserves memory before it is received, from a second sixteenth of the heap, until its
acknowledgement or for 5 s (`SourceWriterTest.reservesMemoryOnlyForALargePayloadAmongManySources`). With that and the smaller
filters of [connectors-73](connectors-73-identity-memory.md), a server delivered 8 MB from each of 150 sources in 20 s, and survived
the 40 decoded messages in 3 of 3 runs.

**Third fix.** Reservations expire, since otherwise one stalled partition would stop every source's large messages. So each MQTT source at
`maxBacklog` still ended up with a whole message. `ReceptionGate` now leaves such a message at the broker until the ingestor accepts records. That costs it one
more commit and up to 200 ms, and a long wait ends the connection. The test is `MosquittoTest.receivesALargeMessageAmongManySourcesOnlyOnceTheIngestorAcceptsIt`.

**Fourth fix.** A Kafka broker returns the first batch whole, whatever the fetch's limits are, and an idle consumer retains its last response. So 8 MB at each
of 150 sources still halted a server. `FetchMemory` is now the consumer's memory pool. Before a large response or a large decompressed message, it waits for the ingestor
and reserves 16 MiB. The large responses of other brokers stay in their sockets meanwhile. It drops a response that has been read, and ends a session that
holds one for 10 s, so a stalled source keeps none.

With a heap of 1 GiB, 150 sources each delivered every record: of one 8 MB message in 19 s, of two compressed ones in 38 s, and of batches from three brokers.
They also did after 140 sinks had been down for 60 s. The other 10 sources continued meanwhile, but slowly: a source that reaches `maxBacklog` keeps its reservations for 5 s.

In that run the process grew to 1.9 GB. `jdk.nio.maxCachedBufferSize` did not change that, and the cause is unknown.

Each large response costs one more commit, and at 1 GiB four sources read one at a time, until [connectors-121](connectors-121-oversized-fetch-reservations.md) reduced the reservations. That applies only above about 10 sources per GiB of heap.
The test is `KafkaOffsetsTest.holdsLargeMessagesAmongManySourcesOnlyWhileTheIngestorAcceptsRecords`.
