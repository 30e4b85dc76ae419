# connectors-2: a compressed Kafka backlog halted one server after another

**Found.** An independent test of the connectors, with 18 MB of gzip that expanded 58 times.

**Cause.** The consumer's limits count compressed bytes and messages.

**Fix.** `PollSizeLimit` ends a poll at 8 MiB of decompressed values. The client would still decompress a single message
whole, so `DecompressionLimit` gives it an iterator that keeps the first 8 MiB, for the dead letter.

**Cost.** More polls for a well-compressed backlog. The iterator is installed by reflection, and does not cover the
message formats from before Kafka 0.11.

**Test.** `KafkaOffsetsTest.decompressesABacklogInBoundedPolls` and `truncatesAMessageWhileItIsDecompressed`.
