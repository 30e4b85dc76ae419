# connectors-121: Kafka sources with slow sinks delayed another pipeline's source

**Found.** An independent test of the fourth fix of [connectors-14](connectors-14-held-back-sources.md). Among 200 sources in 1 GiB, 12 Kafka sources at
`maxBacklog` raised a healthy one's latency from 0.05 s to 8.6 s, with batches of 0.95 MB.

**Cause.** `FetchMemory` reserved 16 MiB for any large response, in case it held a large compressed message. Four sources filled the pool, each for 5 s.

**Fix.** A response, or a decompressed message of up to 1 MiB, reserves twice its size and at least 2 MiB. A larger decompressed message reserves 16 MiB from a pool
of its own, so that a second reservation cannot deadlock. The session's deadline bounds that wait. In the same test, the latency was at most 0.13 s.

**Cost.** Another sixteenth of the heap while compressed messages above 1 MiB arrive.

**Test.** `KafkaOffsetsTest.reservesTwoMebibytesForABatchWithinTheDefaultLimit`.

**Open.** Enough sources at `maxBacklog` still fill a pool, and the large messages of others then wait (`reservesALargePayloadWhileStalledSourcesHoldTheirs`).
At 1 GiB, that takes 32 with 1 MB batches, or four with 8 MB messages. A source cannot tell in advance whether its ingestor will accept all of a response.

**Second fix.** The source no longer needs to know. The ingestor's answer to the empty submission now admits the whole response or message, up to 16 MiB
past `maxBacklog`, so the source releases its memory before it stops. Ending the session at the first refusal was rejected: it would fetch and decompress a batch again
for each megabyte that the backlog accepts. Test: `KafkaOffsetsTest.holdsNoSharedMemoryAfterALargeBatchFillsTheBacklog`.

A source still stops with its memory when another of its partitions or the disk is full, when its dead letters wait, or beyond those 16 MiB.

Releasing the reservation of a stopped source was considered, and not built. Its submission is complete only once `ShareOutbox` has delivered the other partitions' shares, so the client
library still holds the payload, and the pool would bound nothing. A fix has to acknowledge at the commit, and bound the outbox separately.

Moving a stopped source to a second pool, as [io5-8](io5-8-kafka-fetch-over-slow-link.md) does for a slow one, was considered too. It would only double the number of stopped sources that it takes.
