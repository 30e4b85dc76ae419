# Open leads

From independent tests of the fixes of 0.5.0, not reduced or not run:

- A `time` expression that the leader cannot trace, together with a meter's stuck clock, may bring back windows5-1.
- A short write failure sets the usable space to 0, which may evict all retained history of an only replica.
- An edit of the `counter` of a `resample` may keep the former reads.
- `send` may skip a file for an ingestor that takes the name of another which had received it.
- A replay's warm-up may skip a renamed ingestor's released middle layout.

Shown, but against no stated promise: a gap behind `resample` makes one InfluxDB series for each interval, and Protobuf `bytes` fill a `string` as base64.

## A test that failed once

`ClientCertificateTest.presentsAnEdDsaKeyToAnMqttBroker` failed its first handshake once, and `getSession` hid the cause. A stray client at that port is a guess. 700 further runs passed. The test now skips only the handshakes of other clients, and shows the cause of its sink's failure.
