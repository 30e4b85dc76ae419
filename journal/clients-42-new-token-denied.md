# clients-42: a server gave a final 401 for a new token

**Found by** an independent test of the clients' fixes.

**How it showed.** After a pause of 3 s, a server denied a token that had been created meanwhile. Without a fault, so did another server in 1 of 60
immediate uses. That ends a producer.

**Cause.** Tokens reach the servers asynchronously, and a server that knew a leader trusted its own copy.

**Fix.** Before it denies an unknown token, a server sends the leader a query, whose answer follows the leader's earlier updates. Without an answer it
gives 503 or UNAVAILABLE. Concurrent denials share one query.

**Cost.** A denial takes a round trip to the leader. A server that has 8 unacknowledged updates can still get the answer before the token.

**Test.** `AuthorizationTest.asksTheLeaderBeforeItDeniesAToken` and `deniesAnUnknownTokenOnlyWhileItHasALeader`.
