# connectors-118: an MQTT 3.1.1 source that returned to its ingestor missed 2 s of messages

**Found.** An independent test of the connectors moved a `clientId` to an ingestor with other topics, and reverted that.

**Cause.** A hand-over keeps the greater of two positions, so the first ingestor's filter still counted as granted, and its subscription was deferred.

**Fix.** `FilterEpochs` stores a rising number with each filter that a reader keeps. Only a filter with the latest number is deferred.

**Cost.** One more position per filter.

**Test.** `MosquittoTest.subscribesAtOnceToAFilterThatAnotherIngestorHasRemoved`.
