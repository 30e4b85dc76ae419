# Open remainders at sinks and sources

Each was examined again. None of these designs was built.

| Bug | Design | Why it was rejected | Expected failure |
| --- | --- | --- | --- |
| [suspects-16](suspects-16-refused-certificate-as-rejection.md) | Repeat an acknowledged record as a probe | A wrong certificate has none. A sink that answers a duplicate with 400 would stop the emitter for good | `HttpProxyKnownBugsTest` |
| | Probe with `Expect: 100-continue`, and withhold the body | It would work: an answer before the body cannot depend on the record. But a server that ignores the header costs a timeout for each dead letter | |
| [io5-3](io5-3-request-in-the-socket-of-an-isolated-server.md) | Wait longer before the successor writes, or write its first records twice | A proxy's delay has no bound, and no answer tells when its request has arrived. InfluxDB has no conditional write | `HttpProxyKnownBugsTest` |
| [J19](J19-kafka-group-after-a-restore.md) | Follow a final offset of 0.4.0 | A finish before the cut and one after it leave the same offset and metadata, and a consumer cannot read a commit's time. Following the second would skip messages that the restored cluster lacks | `KafkaOffsetsTest.skipsWhatAnIngestorOfAFormerReleaseReadBeforeTheCut` |
| [J25](J25-rows-that-a-correction-may-not-change.md) | Delete the row and insert it again | That would evade the owner's decision to grant no `UPDATE`, and lose the columns of other programs | `PostgresSinkTest.correctsARowThatTheUserMayNotUpdate` |
| [J28](J28-repeated-dead-letters.md) | Store fingerprints by node key | A name selects one of four logs, so the new name's log usually lacks them | `RepeatedLetterTest` |
| | Write a letter under the name of its record's revision | The letters of a renamed node's backlog would then appear under a name that has left the graph | |
