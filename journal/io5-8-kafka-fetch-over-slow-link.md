# io5-8: a Kafka source never read a backlog over a slow link

**Found by** an independent test of the connectors.

**Symptom.** At 4 Mbit/s, 0 of 44,000 records arrived in 75 s.

**Cause.** A fetch expired after 10 s although its response was arriving, and each retry asked for the same size. The check for a stale leader also used end offsets from before that response.

**Fix.** `ReceptionMonitor` exempts the time in which bytes arrive from the timeout, and suspends that check during a slow response. A longer timeout would only have moved the limit, and delayed the detection of a dead broker.

**Test.** `KafkaSlowLinkTest.readsAResponseThatOutlastsTheRequestTimeout`.

**Cost.** It depends on a private method of the client.

**Why no generator reached it.** No test limited the bandwidth to a broker.

**Second fix.** A batch above the source's share of memory still had to arrive within the 10 s of its reservation. A response that is still arriving after 1 s now moves to a pool for slow ones,
and each byte postpones the deadline. Postponing it in the common pool would have made fast sources wait, or left the memory uncharged once the reservation had expired. If the slow pool is full, the session ends
after 10 s as before, and a later one gets its turn. It costs another sixteenth of the heap while such responses arrive. The test has a second case, among 10,000 sources.
