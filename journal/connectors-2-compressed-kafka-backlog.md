# connectors-2: a compressed Kafka backlog halted one server after another

**Found.** An independent test of the connectors, with 18 MB of gzip that expanded 58 times.

**Cause.** The consumer's limits count compressed bytes and messages.

**Fix.** `PollSizeLimit` ends a poll at 8 MiB of decompressed values. The client still decompresses each single message
whole; the topic's `max.decompressed.message.bytes` bounds that.

**Cost.** More polls for a well-compressed backlog.

**Test.** `KafkaOffsetsTest.decompressesABacklogInBoundedPolls`.
