# connectors-20: a Kafka source stayed on a former leader and read nothing

**Found.** A second independent test of the connectors cut the leader off from Kafka's controller.

**Cause.** Such a broker answers fetches without an error, so the consumer never refreshes its metadata.

**Fix.** `StaleLeaderDetector` asks for the end offsets with a new client every 5 s. The session restarts if the consumer
believes itself at the end of a partition that was already longer.

Two variations of that test showed more. If `brokers` named only the stale leader, each new session returned to it, so the next one
now starts from the brokers that the probe saw. A partition without a reachable leader looked healthy, and now gives a warning.

**Cost.** One more client per source, replaced every 5 s.

**Test.** `StaleLeaderDetectorTest` checks the decision and the warning. No test of the project runs three brokers.
