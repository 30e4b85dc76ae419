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

**Open.** `testing/known-bugs/run.py connectors-14` still halts its server (2 of 2 runs), though not without its emitters. It survived
2 of 2 runs with reservations that never expire, but then one stalled partition stops every source's large messages. With an eighth of
the heap instead of a sixteenth, it halted even so. Identity filters are in no budget, and neither are the messages that the client
libraries are receiving: 8 MB at each of 150 sources halts a server too.
