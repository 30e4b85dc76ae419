# connectors-14: sources at `maxBacklog` exhausted the heap

**Found.** An independent test of the connectors, with three MQTT sources and a schema of 200 optional fields.

**Cause.** A source's window counted eight submissions, and each could hold a decoded batch of 48 MiB.

**Fix.** Above 12 MiB of pending submissions, a source decodes nothing until they are durable and its ingestor accepts more.
The limit is per source, since a shared one would let a full ingestor stop the others. A source can exceed it by one message.

**Cost.** Messages that decode to many megabytes are not pipelined.

**Test.** `MosquittoTest.decodesNoFurtherLargeMessageWhileItIsHeldBack`.
