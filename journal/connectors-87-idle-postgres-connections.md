# connectors-87: idle PostgreSQL emitters held all connections

**Found.** An independent test of the connectors ran 26 emitters. They kept 97 idle connections, and about 700 rows were undelivered after 35 s.

**Cause.** A stream never closed a working connection, so the streams beyond `max_connections` never got one.

**Fix.** `ConnectionRecycler` closes a connection after 5 s without a record. That alone would leave the stall with busy streams, so
after a refusal with SQLSTATE 53300 the streams of that database and user close theirs after 1 s, and wait up to 1 s before they reconnect.
Another server cannot see that refusal, so every connection also ends after 30 s. Kafka and Mosquitto have no limit by default.

**Cost.** A record after 5 s of idleness waits for a connection and a new temporary table, and so does one batch every 30 s.

**Test.** `PostgresSinkTest.closesAnIdleConnectionAndReconnectsForTheNextRecord` and `releasesABusyConnectionIfTheServerRefusesAnother`.
The latter gave the random retries of both streams 25 s to meet. It now requires the release within 25 s, and the refused delivery within another 90 s.
