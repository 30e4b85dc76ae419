# core5-6: heartbeat requests multiplied along a chain, and stalled unrelated pipelines

An independent test of the core found it. After an edit behind a `sort` and three keyed relays of 48 partitions, another pipeline's records waited at least 10 s.

**Cause.** While a `sort` holds rows of an older revision, its requests suspend the backlog limits upstream. A keyed relay exempted them from its rate limit, and
passed each to all its lanes, so a round cost the product of the partition counts. Other log owners had no limit, and each diamond doubled the requests.

**Fix.** Every node passes requests on at a bounded rate: a keyed relay once in 40 ms on each server, and any other node once in 25 ms for each lane.
The requests within that interval share one at its end (`ThrottledTask`), so no suspension is lost.

**Test.** `HeartbeatFanOutTest` counts the simulated events in the 3 s after the edit. Four relays of 12 partitions took 1,331,716 and now take 94,151.
Sixteen diamonds took 266,122 and now take 4,624. Random runs have at most five partitions and short chains, and do not bound their work.

**Cost.** A repeated request can wait 40 ms at each node.
