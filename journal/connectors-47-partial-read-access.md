# connectors-47: an MQTT 3.1.1 sink stopped if it could read only some of its topics

**Found.** An independent test of the connector fixes.

**Cause.** The fix of connectors-22 took a copy from one topic as proof of access to all.

**Fix.** On another topic, a missing copy gives a warning. A message above 1 KiB and twice the size of all others is still rejected,
since a size limit is then the likelier cause.

**Test.** `MosquittoTest.rejectsNothingInVersion3IfTheUserMayReadOnlyOneTopic`.

**Second fix.** The probe of [connectors-22](connectors-22-mqtt3-oversized.md) replaces that guess.

**Third fix.** At a broker without MQTT 5, `EchoProbe` replaces it too
(`MosquittoTest.rejectsExactlyTheOversizedRecordsWithoutVersion5IfOnlyTheProbeTopicIsReadable`).

**Open.** That rejection if the user may not use the probe's topic either (`MosquittoTest.acceptsALargeRecordOfAnUnreadableTopicWithoutVersion5`). The broker
answers alike in both cases. A wrong rejection is visible, whereas a wrong acknowledgement loses the record.
