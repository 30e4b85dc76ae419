# connectors-70: healthy Kafka sinks with many partitions exhausted the heap

**Found.** An independent test of the connectors, with 12 emitters and topics of 128 partitions.

**Cause.** A producer allocates a batch of 256 KiB and a compressor for each partition that has a message, and retains up to 32 MiB.
The budget counted only the encoded bytes.

**Fix.** Producers share an eighth of the heap (`ProducerMemory`). The batch size follows the share, and a chunk that does not fit
is sent in groups of partitions. A lower `buffer.memory` would not cover the compressors, and would fail a send after 1 s.

**Cost.** Such a chunk takes a round trip per group. A producer is replaced if its batch size does not suit the topic at its first
write, or once its buffers are three times its share.

**Test.** `ProducerMemoryTest`.
