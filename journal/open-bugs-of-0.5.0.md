# Open leads

From independent tests of the fixes of 0.5.0, not reduced or not run:

- A `time` expression that the leader cannot trace, together with a meter's stuck clock, may bring back windows5-1.
- The Java client's `send` refuses large longs after an edit of a field's type. Edits of a source overshoot `maxBacklog`.
- InfluxDB series may multiply behind `resample`, and Protobuf `bytes` may fill a `string` as base64.

## Checks that reviews found loose

`ReplayHistoryTest` lost the refusal of a split without a barrier.

## A test that failed once

`ClientCertificateTest.presentsAnEdDsaKeyToAnMqttBroker` failed its first handshake once, and `getSession` hid the cause. A stray client at that port is a guess. 700 further runs passed. The test now skips only the handshakes of other clients, and shows the cause of its sink's failure.
