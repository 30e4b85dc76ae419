# K15: relief overloaded the server that returned from a pause

Found in a run of 40 pipelines on three one-core servers at 1.3M readings/s, with a pause of 3 s.

**How it showed.** Two seconds after the paused server resumed, the leader moved ten pipelines of its overloaded successors to it, and returned its own 14 at the same time.
It had 59 primaries instead of 41. The ten went back about 4 s later, so their emitters reconnected twice while all servers had a backlog.

**Cause.** `LoadBalancer` chose targets by their current cost. That of a returning server (139 ms/s, against 650) lacks the primaries that are about to return.

**Fix.** A server is no target while another runs primaries that prefer it, within two minutes of its fault. Predicting its cost was rejected, because the time of
a return depends on the server's hold time and on its catching up.

**Test.** `LoadTest.movesNoOtherPrimaryToAServerWhoseOwnAreStillReturning`.

**Cost.** Relief to that server starts after its last return.

**Why no generator reached it.** The simulator has no processor time, so its servers are overloaded only in scripted tests. Those had one overloaded server and a
return of three pipelines, which ended between two rounds of the balancer.
