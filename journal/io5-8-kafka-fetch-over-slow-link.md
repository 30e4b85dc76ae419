# io5-8: a Kafka source never read a backlog over a slow link

**Found by** an independent test of the connectors.

**Symptom.** At 4 Mbit/s, 0 of 44,000 records arrived in 75 s.

**Cause.** A fetch expired after 10 s although its response was arriving, and each retry asked for the same size. The check for a stale leader also used end offsets from before that response.

**Fix.** `ReceptionMonitor` exempts the time in which bytes arrive from the timeout, and suspends that check during a slow response. A longer timeout would only have moved the limit, and delayed the detection of a dead broker.

**Test.** `KafkaSlowLinkTest.readsAResponseThatOutlastsTheRequestTimeout`.

**Cost.** It depends on a private method of the client.

**Why no generator reached it.** No test limited the bandwidth to a broker.

**Remaining.** A batch above the source's share of memory must still arrive within the 10 s of its reservation.
