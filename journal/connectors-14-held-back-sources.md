# connectors-14: sources at `maxBacklog` exhausted the heap

**Found.** An independent test of the connectors, with three MQTT sources and a schema of 200 optional fields.

**Cause.** A source's window counted eight submissions, and each could hold a decoded batch of 48 MiB.

**Fix.** Above 12 MiB of pending submissions, a source decodes nothing until they are durable and its ingestor accepts more.
The limit is per source, since a shared one would let a full ingestor stop the others. `SourceMemory` scales it and the other
buffers, so that all sources share a quarter of the heap.

**Cost.** Messages that decode to many megabytes are not pipelined.

**Test.** `MosquittoTest.decodesNoFurtherLargeMessageWhileItIsHeldBack` and
`SourceWriterTest.waitsAfterASmallSubmissionIfTheServerHasManySources`.

**Open.** A message is decoded and submitted whole, so each source can exceed its share by one.
