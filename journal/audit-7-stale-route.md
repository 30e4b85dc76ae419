# audit-7: without a control majority, a lagging control server's route stopped an intact ingestor

An independent audit of the promises found it. After an edit of `partitions` that one control server had missed, every HTTP request got 503 for the whole outage.

**Cause.** Without a leader, any control server answers a lookup. Its answer replaced the cached route, whatever their ages, and ended the lookup before the data servers were asked.
Every lookup began with the same control server.

**Fix.** A route has the revision of the control server that gave it. Only the leader's answer or a newer route replaces a cached one, and the same test orders the
claims of data servers, which covers a replaced ingestor too. After a follower's answer, the replicas of both routes are asked for their primaries. Each lookup begins with a random control server.

**Tests.** `RouteCacheTest.keepsTheNewestRouteThatAFollowerHasSent` and `asksTheReplicasAfterAFollowersAnswer`. The simulator's sources append to partitions directly, so no seed runs `RouteCache`.

**Cost.** One field in two messages. Without a leader, a lookup sends a query to each replica.
