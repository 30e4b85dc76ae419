# io5-3 (rest): a request in the socket of an isolated server arrived after newer ones

**Found by** a test with real packet loss, written for the remainder of io5-3.

**Symptom.** A server was cut off with an unanswered request. Its successor wrote 200 and 300, and when the cut ended the kernel delivered the 200 again. A compacted topic and InfluxDB both keep that last value. InfluxDB had only been a lead.

**Cause.** The lease was checked before a request. A closed socket also keeps sending what it has, so a request that had timed out could overwrite a later one too.

**Fix.** An abandoned request is discarded with its socket (`SO_LINGER` of 0), for Kafka and every HTTP sink. Where the last write wins, which is Kafka and the format `influx`, the end of the lease abandons the request. Other HTTP requests continue, because a slow sink would otherwise get a duplicate at each failover of its input. `TCP_USER_TIMEOUT` was rejected: it also ends the connection of a sink that only reads slowly.

**Test.** `KafkaSlowLinkTest.resetsTheConnectionOfARequestWhoseLeaseEnds` and `SinkPermitTest.resetsTheConnectionOfAnAbandonedRequest`.

**Cost.** Such a request is repeated if its lease lapses, also in a planned move that takes over 1 s.

**Remaining.** Neither protocol has a fence, short of Kafka transactions with one producer for each emitter instance. So a request that a proxy delays, or whose server is both paused and cut off, can still arrive late.
