# connectors-106: a restart of Mosquitto gives redeliveries to an MQTT 3.1.1 source new ids

**Found.** An independent test of the connectors, with `identity: [meter]`. 1,166 and 1,541 of 12,000 readings got a second id, and none was lost.

**Cause.** Mosquitto 2.0.11 can have more than `max_inflight_messages` unacknowledged, but after a restart it resends only that many until one is acknowledged.
The reader's preview never reaches the last stored message, so it delivers all of them.

**Open.** No fix was tried (`testing/known-bugs/run.py connectors-106`). A full window of matches could count as redeliveries, as a full buffer does, but
that widens the loss of [connectors-3](connectors-3-mqtt-repeated-values.md).
