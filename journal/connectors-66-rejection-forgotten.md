# connectors-66: a rejected oversized record was lost when an MQTT 3.1.1 sink reconnected

**Found.** An independent test of the connectors, with `onReject: retry` and a broker restart or an edit of the sink.

**Cause.** A new connection forgot that its user may read the topic, so the missing copy no longer counted.

**Fix.** The probe of [connectors-22](connectors-22-mqtt3-oversized.md) needs no earlier message, and has the cost stated there. A
broker without MQTT 5 is part of that bug's remainder.

**Test.** The first record of `MosquittoTest.rejectsExactlyTheOversizedRecordsInVersion3WithoutReadAccess`.

A first version still lost the record if the restart interrupted a probe. A refused size now stays refused until a probe accepts it
(`keepsRejectingASizeIfTheProbeFails`).
