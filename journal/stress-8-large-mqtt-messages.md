# stress-8: a few very large MQTT messages halted servers

**Found.** An independent stress test, with six messages of 250 MiB.

**Cause.** The client library buffers a whole packet, and the source copied it.

**Fix.** `PublishRewriter` keeps the first 8 MiB of a payload and skips the rest as it arrives. It skips properties too, so
the fallback to MQTT 3.1.1 for an invalid property is gone.

**Cost.** One more copy of each message.

**Test.** `Mqtt5LinkTest.keepsOnlyTheStartOfAnOversizedPayload` and
`MosquittoTest.reportsTheSizeOfAnOversizedMessageAndContinues`.
